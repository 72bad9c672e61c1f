# One receiver's links slow down, and then another's lose packets.
name: fleet/faults/slow-links
duration_s: 330
sites:
  - {name: south-1, area: south, scenario: ../site/ready.yaml, limit_kw: 7665}
  - {name: east-1, area: east, scenario: ../site/ready.yaml, limit_kw: 7665}
  - {name: east-2, area: east, scenario: ../site/ready.yaml, limit_kw: 7665}
  - {name: west-1, area: west, scenario: ../site/ready.yaml, limit_kw: 7665}
round_trip_ms: {south: {east: 35, west: 50}, east: {east: 5, west: 70}}
events:
  - {at_s: 150, area: south, curtail: {cut_kw: 1750, for_s: 110}}
  - {at_s: 180, delay: [site/west-1], from: sites, delay_ms: 150, back_after_s: 30}
  - {at_s: 215, loss: [site/east-1], from: sites, percent: 2, back_after_s: 30}
