# As fleet/short-contexts, but the site that is called and one of its peers have prefill workers and groups.
name: fleet/separate-prefill
duration_s: 170
sites:
  - {name: south-1, area: south, scenario: site/separate-prefill.yaml, limit_kw: 5125}
  - {name: east-1, area: east, scenario: site/separate-prefill.yaml, limit_kw: 5125}
  - {name: east-2, area: east, scenario: site/short-contexts.yaml, limit_kw: 5125}
  - {name: west-1, area: west, scenario: site/short-contexts.yaml, limit_kw: 5125}
round_trip_ms: {south: {east: 35, west: 50}, east: {east: 5, west: 70}}
events:
  - {at_s: 70, area: south, curtail: {cut_kw: 1100, for_s: 70}}
