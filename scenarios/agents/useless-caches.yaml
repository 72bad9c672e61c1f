# In a cut, the busiest key changes the start of its prompts once. Later it does so in every turn for two minutes, as a timestamp would.
based_on: agents
events:
  - {at_s: 600, curtail: {cut_kw: 1000, for_s: 900}}
  - {at_s: 800, agents: {new_contexts: true, key: 0}}
  - {at_s: 1100, agents: {new_contexts: true, key: 0, for_s: 120}}
