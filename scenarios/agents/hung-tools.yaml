# In a cut, half of the tool calls hang for up to a minute, and then all return at once.
based_on: agents
events:
  - {at_s: 600, curtail: {cut_kw: 1000, for_s: 900}}
  - {at_s: 800, agents: {hang_share: 0.5, for_s: 60}}
