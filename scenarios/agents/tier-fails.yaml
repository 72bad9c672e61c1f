# In a cut, the whole tier is five times slower for two minutes. Later it loses all that it holds, and is gone for a minute.
based_on: agents
events:
  - {at_s: 600, curtail: {cut_kw: 1000, for_s: 900}}
  - {at_s: 800, slow_tier: machines, factor: 5, back_after_s: 120}
  - {at_s: 1100, lose_tier: machines, back_after_s: 60}
