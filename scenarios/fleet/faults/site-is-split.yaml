# Half of the called site's racks and routers, and one controller, lose the other half for 40 s. Both halves still reach other sites.
name: fleet/faults/site-is-split
duration_s: 250
sites:
  - {name: south-1, area: south, scenario: ../site/ready.yaml, limit_kw: 7665}
  - {name: east-1, area: east, scenario: ../site/ready.yaml, limit_kw: 7665}
  - {name: east-2, area: east, scenario: ../site/ready.yaml, limit_kw: 7665}
  - {name: west-1, area: west, scenario: ../site/ready.yaml, limit_kw: 7665}
round_trip_ms: {south: {east: 35, west: 50}, east: {east: 5, west: 70}}
events:
  - {at_s: 120, area: south, curtail: {cut_kw: 1750, for_s: 125}}
  - {at_s: 170, site: south-1, isolate: [rack/0-9, router/0-19, controller/0], from: [rack/10-19, router/20-39, controller/1-2], back_after_s: 40}
