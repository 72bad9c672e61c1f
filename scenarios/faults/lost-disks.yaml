# One controller comes back with an empty disk, then the leader with a disk from before the command.
name: lost-disks
fleet: {large: 1000, small: 4000, routers: 40, machines: 1000}
duration_s: 130
traffic:
  rate: 2500
  classes: {large: 0.25, small: 0.40, flex: 0.35}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 500, sigma: 0.5, max: 1024}
  router_skew: 0.6
events:
  - {at_s: 60, curtail: {cut_kw: 1200, for_s: 60}}
  - {at_s: 65, wipe: controller/follower, back_after_s: 3}
  - {at_s: 85, restore: controller/leader, disk_from_s: 50, back_after_s: 3}
