#!/usr/bin/env bash
# write.sh BINARY OUT.tar.gz: has a released ebbgate write three ledgers, each a snapshot and a log after it, and kills it.
# The archive also holds what that release answered about them. It takes about three minutes. Never rewrite a released one.
set -euo pipefail
binary=$1
out=$2
site=$(mktemp -d)
kept=$(mktemp -d)
"$binary" up --dir "$site" --large 2 --small 2 --machines 2 --routers 1 >/dev/null 2>&1 &
up=$!
trap 'kill "$up"; wait "$up"; rm -rf "$site" "$kept"' EXIT
until [[ -s $site/cluster.json ]]; do sleep 1; done
sleep 10

fact() { python3 -c "import json, sys; c = json.load(sys.stdin); print($1)" <"$site/cluster.json"; }
url=$(fact 'c["controllers"][0]["url"]')
token=$(fact 'c["operator_token"]')
call() { curl --silent --show-error --header "Authorization: Bearer $token" --request "$1" "$url/v1/$2" "${@:3}"; }
curtail() { call POST curtailments --data "$1" >/dev/null; }
from_now() { date --utc --date "$1" +%FT%TZ; }

give_commands() {
  local p=$1
  curtail '{"id":"'"$p"'-test","cut_kw":1,"for_s":3,"release_s":1,"note":"=é, \"q\""}'
  sleep 6
  curtail '{"id":"'"$p"'-first","cut_kw":1,"for_s":600,"ramp_down_kw_per_s":0.5}'
  curtail '{"id":"'"$p"'-refused","cut_kw":0.5,"for_s":60}'
  sleep 2
  curtail '{"id":"'"$p"'-deeper","cut_kw":2,"for_s":700,"release_s":2}'
  curtail '{"id":"'"$p"'-ceiling","limit_kw":900,"for_s":5,"alongside":true,"release_s":0}'
  curtail '{"id":"'"$p"'-of-ended","cut_kw":1,"for_s":2,"alongside":true,"replaces":"'"$p"'-test","release_s":0}'
  curtail '{"id":"'"$p"'-planned","cut_kw":1,"for_s":60,"alongside":true,"start_at":"'"$(from_now '1 day')"'"}'
  curtail '{"id":"'"$p"'-postponed","cut_kw":1,"for_s":60,"alongside":true,"replaces":"'"$p"'-planned","start_at":"'"$(from_now '2 days')"'"}'
  curtail '{"id":"'"$p"'-cancelled","cut_kw":1,"for_s":60,"alongside":true,"start_at":"'"$(from_now '3 days')"'"}'
  call DELETE "curtailments/$p-cancelled" >/dev/null
  sleep 6
  call DELETE "curtailments/$p-deeper" >/dev/null
  call POST 'cordons?absent=true' --data '{"selector":"rack='"$p"'","note":"fans"}' >/dev/null
  call POST cordons --data '{"selector":"gate-1"}' >/dev/null
  call DELETE cordons/gate-1 >/dev/null
  sleep 10
}

give_commands in-snapshot
# A snapshot takes 4,096 entries, and each repeat is one.
call POST 'cordons?absent=true&repeat=[1-4100]' --data '{"selector":"rack=in-snapshot"}' >/dev/null
until [[ $(find "$site" -path '*[0-9]/meta.json' | wc -l) == 3 ]]; do sleep 1; done
give_commands in-log
call GET curtailments >"$kept/curtailments.json"
call GET cordons >"$kept/cordons.json"
for p in in-snapshot in-log; do call GET "curtailments/$p-deeper/record" >"$kept/$p-record.json"; done

fact '"\n".join(str(n["pid"]) for n in c["controllers"])' | xargs kill -KILL
while read -r ledger; do
  from=$(dirname "$ledger")
  mkdir "$kept/$(basename "$from")"
  cp -r "$ledger" "$from/snapshots" "$kept/$(basename "$from")"
done < <(find "$site" -name ledger.db)
tar --create --gzip --owner 0 --group 0 --file "$out" --directory "$kept" .
