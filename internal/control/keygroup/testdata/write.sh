#!/usr/bin/env bash
# write.sh BINARY OUT.tar.gz: has a released ebbgate write snapshots of both groups and a log after each, and kills it.
# The archive also lists the idempotency keys that were answered, in order. It takes about two minutes. Never rewrite a released one.
set -euo pipefail
site=$(mktemp -d)
"$1" up --dir "$site" --large 2 --small 4 --machines 2 --routers 1 >/dev/null 2>&1 &
up=$!
trap 'kill "$up"; wait "$up"; rm -rf "$site"' EXIT
until [[ -s $site/cluster.json ]]; do sleep 1; done

fact() { python3 -c "import json, sys; c = json.load(sys.stdin); print($1)" <"$site/cluster.json"; }
post() { curl --no-progress-meter --fail --header "Authorization: Bearer $1" --json "$3" "$2" "${@:4}" >/dev/null; }
api_key=$(fact 'c["api_key"]')
chat=$(fact 'c["routers"][0]["url"]')/v1/chat/completions
ask() {
  for key; do
    post "$api_key" "$chat" '{"model":"small","max_tokens":1,"messages":[{"role":"user","content":"hi"}]}' --retry 5 --header "Idempotency-Key: $key"
    echo "$key" >>"$site/data/answered.txt"
  done
}
cordon() { post "$(fact 'c["operator_token"]')" "$(fact 'c["controllers"][0]["url"]')/v1/cordons?absent=true&repeat=[1-$2]" '{"selector":"'"$1"'"}'; }

# A snapshot takes 4,096 entries. A repeated cordon is one, and a key at least two.
cordon rack=in-snapshot 4100 &
filling=($!)
for caller in a b c d; do
  ask "$caller"-{1..750} &
  filling+=($!)
done
wait "${filling[@]}"
until [[ $(find "$site" -path '*[0-9]/meta.json' | wc -l) -ge 6 ]]; do ask "waiting-$SECONDS" && sleep 1; done
cordon rack=in-log 1
ask in-log
sleep 1

fact '"\n".join(str(n["pid"]) for n in c["controllers"])' | xargs kill -KILL
tar --create --gzip --owner 0 --group 0 --file "$2" --directory "$site/data" --exclude feed answered.txt controller-{0,1,2}
