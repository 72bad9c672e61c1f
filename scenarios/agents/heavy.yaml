# Agents send a third more, which is near the unit's capacity.
based_on: agents
traffic: {rate: 240}
