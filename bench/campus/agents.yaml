# With --scale 12, the whole campus of agents, with a shared tier and machines that rest. Its goal is twelve times these cuts.
#   ebbgate drill bench/campus/agents.yaml --virtual --scale 12 --out out
based_on: agents
rest_machines: in_cuts
events:
  - {at_s: 400, agents: {start: 200, for_s: 5, key: 1}}
  - {at_s: 600, curtail: {cut_kw: 1000, for_s: 900}}
  - {at_s: 630, curtail: {cut_kw: 1150, for_s: 870}}
  - {at_s: 660, curtail: {cut_kw: 2600, for_s: 840}}
  - {at_s: 760, agents: {start: 200, for_s: 5, key: 0}}
  - {at_s: 1000, agents: {start: 200, for_s: 5, key: 7}}
  - {at_s: 1240, agents: {start: 200, for_s: 5, key: 2}}
