# The shared tier's links are three times slower.
based_on: agents
engines: {tier_link_ms: 0.03}
