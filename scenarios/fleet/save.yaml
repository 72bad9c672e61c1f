# The fleet, with sites that keep no readiness.
name: fleet/save
duration_s: 900
sites:
  - {name: south-1, area: south, scenario: site/save.yaml, limit_kw: 7665}
  - {name: south-2, area: south, scenario: site/save.yaml, limit_kw: 7665}
  - {name: south-3, area: south, scenario: site/save.yaml, limit_kw: 7665}
  - {name: east-1, area: east, scenario: site/save.yaml, scale: 2, limit_kw: 15330}
  - {name: east-2, area: east, scenario: site/save.yaml, limit_kw: 7665}
  - {name: east-3, area: east, scenario: site/save.yaml, limit_kw: 7665}
  - {name: west-1, area: west, scenario: site/save.yaml, scale: 2, limit_kw: 15330}
  - {name: west-2, area: west, scenario: site/save.yaml, limit_kw: 7665}
round_trip_ms: {south: {south: 5, east: 35, west: 50}, east: {east: 5, west: 70}, west: {west: 5}}
events:
  - {at_s: 420, area: south, curtail: {cut_kw: 2100, for_s: 475}}   # due 10 s after the call
  - {at_s: 450, area: south, curtail: {cut_kw: 3300, for_s: 445}}   # due 60 s after the call
  - {at_s: 480, area: south, curtail: {cut_kw: 4500, for_s: 415}}   # due 300 s after the call
