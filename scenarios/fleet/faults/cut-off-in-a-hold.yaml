# The called site loses all its links to the others for 40 s, with most of its work away.
name: fleet/faults/cut-off-in-a-hold
duration_s: 290
sites:
  - {name: south-1, area: south, scenario: ../site/ready.yaml, limit_kw: 7665}
  - {name: east-1, area: east, scenario: ../site/ready.yaml, limit_kw: 7665}
  - {name: east-2, area: east, scenario: ../site/ready.yaml, limit_kw: 7665}
  - {name: west-1, area: west, scenario: ../site/ready.yaml, limit_kw: 7665}
round_trip_ms: {south: {east: 35, west: 50}, east: {east: 5, west: 70}}
events:
  - {at_s: 120, area: south, curtail: {cut_kw: 1750, for_s: 165}}
  - {at_s: 170, isolate: [site/south-1], from: sites, back_after_s: 40}
