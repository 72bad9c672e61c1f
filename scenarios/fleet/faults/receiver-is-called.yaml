# A site that has taken work is called too, with no notice.
name: fleet/faults/receiver-is-called
duration_s: 330
sites:
  - {name: south-1, area: south, scenario: ../site/ready.yaml, limit_kw: 7665}
  - {name: east-1, area: east, scenario: ../site/ready.yaml, limit_kw: 7665}
  - {name: east-2, area: east, scenario: ../site/ready.yaml, limit_kw: 7665}
  - {name: west-1, area: west, scenario: ../site/ready.yaml, limit_kw: 7665}
round_trip_ms: {south: {east: 35, west: 50}, east: {east: 5, west: 70}}
events:
  - {at_s: 150, area: south, curtail: {cut_kw: 1750, for_s: 110}}
  - {at_s: 200, site: west-1, curtail: {cut_kw: 1200, for_s: 60}}
