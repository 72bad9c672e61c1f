# As fleet/hold, but with no context too long for the recovery gap. It is the cheapest fleet for random faults.
name: fleet/short-contexts
duration_s: 170
sites:
  - {name: south-1, area: south, scenario: site/short-contexts.yaml, limit_kw: 5125}
  - {name: east-1, area: east, scenario: site/short-contexts.yaml, limit_kw: 5125}
  - {name: east-2, area: east, scenario: site/short-contexts.yaml, limit_kw: 5125}
  - {name: west-1, area: west, scenario: site/short-contexts.yaml, limit_kw: 5125}
round_trip_ms: {south: {east: 35, west: 50}, east: {east: 5, west: 70}}
events:
  - {at_s: 70, area: south, curtail: {cut_kw: 1300, for_s: 70}}
