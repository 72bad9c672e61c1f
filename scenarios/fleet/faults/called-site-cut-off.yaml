# The called site loses its links to the others across the start of its command, and again across the end.
name: fleet/faults/called-site-cut-off
duration_s: 330
sites:
  - {name: south-1, area: south, scenario: ../site/ready.yaml, limit_kw: 7665}
  - {name: east-1, area: east, scenario: ../site/ready.yaml, limit_kw: 7665}
  - {name: east-2, area: east, scenario: ../site/ready.yaml, limit_kw: 7665}
  - {name: west-1, area: west, scenario: ../site/ready.yaml, limit_kw: 7665}
round_trip_ms: {south: {east: 35, west: 50}, east: {east: 5, west: 70}}
events:
  - {at_s: 150, area: south, curtail: {cut_kw: 1750, for_s: 110}}
  - {at_s: 145, isolate: [site/south-1], from: sites, back_after_s: 45}
  - {at_s: 245, isolate: [site/south-1], from: sites, back_after_s: 30}
