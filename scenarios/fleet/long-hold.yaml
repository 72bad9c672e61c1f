# One site sends work away for four hours, and is then released.
name: fleet/long-hold
duration_s: 15000
sites:
  - {name: south-1, area: south, scenario: site/ready.yaml, limit_kw: 7665}
  - {name: east-1, area: east, scenario: site/ready.yaml, limit_kw: 7665}
  - {name: west-1, area: west, scenario: site/ready.yaml, limit_kw: 7665}
round_trip_ms: {south: {east: 35, west: 50}, east: {west: 70}}
events:
  - {at_s: 420, area: south, curtail: {cut_kw: 1750, for_s: 14400}}
