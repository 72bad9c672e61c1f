# The called site loses one of its three receivers, which goes on serving its own clients.
name: fleet/faults/some-links-lost
duration_s: 230
sites:
  - {name: south-1, area: south, scenario: ../site/ready.yaml, limit_kw: 7665}
  - {name: east-1, area: east, scenario: ../site/ready.yaml, limit_kw: 7665}
  - {name: east-2, area: east, scenario: ../site/ready.yaml, limit_kw: 7665}
  - {name: west-1, area: west, scenario: ../site/ready.yaml, limit_kw: 7665}
round_trip_ms: {south: {east: 35, west: 50}, east: {east: 5, west: 70}}
events:
  - {at_s: 120, area: south, curtail: {cut_kw: 1750, for_s: 105}}
  - {at_s: 170, isolate: [site/south-1], from: [site/east-2], back_after_s: 40}
