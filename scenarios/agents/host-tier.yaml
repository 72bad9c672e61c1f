# Each machine keeps contexts in its own memory, and no other machine can load them.
based_on: agents
engines: {cache_tier: host}
events:
  - {at_s: 600, curtail: {cut_kw: 520, for_s: 900}}
  - {at_s: 630, curtail: {cut_kw: 620, for_s: 870}}
  - {at_s: 660, curtail: {cut_kw: 700, for_s: 840}}
