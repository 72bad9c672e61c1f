# Each of two called sites in turn cannot cut its part. The first is cut off, and is the one that took the call.
name: fleet/faults/site-falls-short
duration_s: 230
sites:
  - {name: south-1, area: south, scenario: ../site/short-contexts.yaml, limit_kw: 5125}
  - {name: south-2, area: south, scenario: ../site/short-contexts.yaml, limit_kw: 5125}
  - {name: east-1, area: east, scenario: ../site/short-contexts.yaml, limit_kw: 5125}
  - {name: west-1, area: west, scenario: ../site/short-contexts.yaml, limit_kw: 5125}
round_trip_ms: {south: {south: 5, east: 35, west: 50}, east: {west: 70}}
events:
  - {at_s: 70, area: south, curtail: {cut_kw: 2200, for_s: 155}}
  - {at_s: 100, isolate: [site/south-1], from: sites, back_after_s: 30}
  - {at_s: 170, isolate: [site/south-2], from: [site/east-1, site/west-1], back_after_s: 30}
