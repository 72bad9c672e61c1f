# The campus's 12,000 machines under one unit's traffic, with a cut and a change of leader. It is for real processes on separate hosts:
#   ebbgate drill bench/campus/machines.yaml --hosts hosts.txt --out plan --stream-interval-ms 30 --tail-s 20
# docs/campus.md has the hosts. It has no cache tier, for which the meter would need 24,000 open files.
based_on: agents
fleet: {large: 22800, small: 4800, routers: 40, machines: 12000}
duration_s: 280
engines: {cache_tier: none}
events:
  - {at_s: 200, curtail: {offer_share: 0.9, for_s: 75}}
  - {at_s: 240, kill: controller/leader}
