# Each turn waits for its agent's last answer, so agents that are slowed send less.
based_on: agents
traffic: {agents: {closed_loop: true}}
