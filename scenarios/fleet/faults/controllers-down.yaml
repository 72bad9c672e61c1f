# All of the called site's controllers are down for 5 minutes, and then all of a receiver's.
name: fleet/faults/controllers-down
duration_s: 730
sites:
  - {name: south-1, area: south, scenario: ../site/short-contexts.yaml, limit_kw: 5125}
  - {name: east-1, area: east, scenario: ../site/short-contexts.yaml, limit_kw: 5125}
  - {name: east-2, area: east, scenario: ../site/short-contexts.yaml, limit_kw: 5125}
  - {name: west-1, area: west, scenario: ../site/short-contexts.yaml, limit_kw: 5125}
round_trip_ms: {south: {east: 35, west: 50}, east: {east: 5, west: 70}}
events:
  - {at_s: 70, area: south, curtail: {cut_kw: 1300, for_s: 650}}
  - {at_s: 90, site: south-1, kill: controllers, back_after_s: 300}
  - {at_s: 410, site: east-1, kill: controllers, back_after_s: 300}
