# Three sites with caches and waiting work. In a stepped call, a leader dies, a receiver loses power and the called site is cut off.
name: fleet-with-faults
duration_s: 190
sites:
  - {name: south-1, area: south, scenario: fleet-site.yaml, limit_kw: 7665}
  - {name: east-1, area: east, scenario: fleet-site.yaml, limit_kw: 8200}
  - {name: west-1, area: west, scenario: fleet-site.yaml, scale: 2, limit_kw: 16400}
round_trip_ms: {south: {east: 35, west: 50}, east: {west: 70}}
events:
  - {at_s: 70, area: south, curtail: {cut_kw: 1500, for_s: 90}}
  - {at_s: 90, area: south, curtail: {cut_kw: 2000, for_s: 70}}
  - {at_s: 95, site: west-1, kill: controller/leader, back_after_s: 10}
  - {at_s: 110, kill: site/east-1, back_after_s: 20}
  - {at_s: 140, isolate: [site/south-1], from: sites, back_after_s: 10}
