# In a cut, a rack dies with its answers and its part of the tier.
based_on: agents
events:
  - {at_s: 600, curtail: {cut_kw: 1000, for_s: 900}}
  - {at_s: 800, kill: rack/3, back_after_s: 300}
