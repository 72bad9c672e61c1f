# The called site's leader dies at the call, and a receiver's a moment later. Both die again in the hold.
name: fleet/faults/leaders-die
duration_s: 330
sites:
  - {name: south-1, area: south, scenario: ../site/ready.yaml, limit_kw: 7665}
  - {name: east-1, area: east, scenario: ../site/ready.yaml, limit_kw: 7665}
  - {name: east-2, area: east, scenario: ../site/ready.yaml, limit_kw: 7665}
  - {name: west-1, area: west, scenario: ../site/ready.yaml, limit_kw: 7665}
round_trip_ms: {south: {east: 35, west: 50}, east: {east: 5, west: 70}}
events:
  - {at_s: 150, area: south, curtail: {cut_kw: 1750, for_s: 110}}
  - {at_s: 150.3, site: south-1, kill: controller/leader, back_after_s: 20}
  - {at_s: 151, site: east-1, kill: controller/leader, back_after_s: 20}
  - {at_s: 210, site: south-1, kill: controller/leader, back_after_s: 20}
  - {at_s: 210, site: east-1, kill: controller/leader, back_after_s: 20}
