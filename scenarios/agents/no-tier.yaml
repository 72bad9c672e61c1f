# With no cache tier a context can move only by being read again, so the cut is half as deep.
based_on: agents
engines: {cache_tier: none}
events:
  - {at_s: 600, curtail: {cut_kw: 520, for_s: 900}}
  - {at_s: 630, curtail: {cut_kw: 620, for_s: 870}}
  - {at_s: 660, curtail: {cut_kw: 700, for_s: 840}}
