# Two thousand agents of one key start within five seconds, in a cut.
based_on: agents
events:
  - {at_s: 600, curtail: {cut_kw: 1000, for_s: 900}}
  - {at_s: 800, agents: {start: 2000, for_s: 5, key: 3}}
