// The replies that the page reads. The Go types that they mirror are named beside them.

/** api.Status */
interface Status {
  state: "normal" | "shedding" | "holding" | "short" | "releasing";
  power_kw: number;
  baseline_kw: number;
  target_kw: number;
  delivered_kw: number;
  deliverable_kw: number;
  shortfall_kw: number;
  slack: boolean;
  peers?: { site: string }[] | null;
  limits: Limit[] | null;
  binding_limit: string;
  backlog?: { requests: number; longest_s: number; arriving_per_s: number; held_share: number };
  available_kw: number;
  available_with_notice_kw: number;
  reason: string;
  flex_share: number;
  command_id: string;
  commitment_kw: number;
  readiness_kw: number;
  readiness_cost: { per_mwh: number; currency: string; per_day: number };
  least_offer?: { kw: number; at: string; over_s: number };
  between_cuts: "ready" | "save";
  rest?: Rests;
  rest_counts?: Record<string, number>;
  feeds?: Feed[] | null;
  slow_machines?: SlowMachine[];
  slow_machine_count?: number;
  saved_kw: number;
  paces: { pool: string; token_ms: number; token_ms_under_save: number }[] | null;
  metered_cut_kw?: number;
  metered_age_s?: number;
  own_cut_kw: number;
  own_cut_error_kw: number;
  forecast_cut_kw: number;
  forecast_in_s: number;
  estimated: boolean;
  health: Health;
  warnings?: string[];
  leaderless: boolean;
  stand_in?: string;
  record_age_s?: number;
  old_plan: string[];
  pools: PoolStatus[];
  forecast: { in_s: number; kw: number }[];
  service: { accepted_per_s: number; refused_per_s: Record<string, number>; latency: Latency[] };
  leader: string;
  at: string;
  command?: Command;
  next?: Command;
}

/** planner.Limit */
interface Limit {
  name: string;
  feed?: string;
  command_id?: string;
  limit_kw: number;
  power_kw: number;
  binds: boolean;
  shortfall_kw: number;
  reason?: string;
}

/** planner.FeedStatus */
interface Feed {
  name: string;
  machines: number;
  power_kw: number;
  idle_kw: number;
  estimated: boolean;
}

/** planner.SlowMachine */
interface SlowMachine {
  name: string;
  slow_instances: number;
  instances: number;
  ratio: number;
  pool: string;
}

/** rest.Status, with only a few of its machines */
interface Rests {
  machines: { name: string; state: string; problem?: string }[];
  wake_at?: string;
  saved_kw: number;
  could_save_kw: number;
  reserves: { pool: string; reserve: number; awake: number }[];
}

/** api.Health */
interface Health {
  condition: "healthy" | "degraded" | "outage";
  outages: string[];
  dead_controllers: string[];
  dead_routers: string[];
  dead_gates: string[];
  live_routers: number;
  live_gates: number;
  spare_controllers: number;
  spare_routers: number;
  spare_gates: number;
  report_age_s: number;
}

/** planner.PoolStatus */
interface PoolStatus {
  pool: string;
  open: number;
  draining: number;
  idle: number;
  silent: number;
  down: number;
  cordoned: number;
  shared: number;
  groups?: number;
  ranks?: number;
}

/** planner.Latency */
interface Latency {
  class: string;
  first_token_p50_s: number;
  first_token_p99_s: number;
  first_token_target_s: number;
  per_token_p50_ms: number;
  per_token_p99_ms: number;
  per_token_target_ms: number;
  answers_per_s: number;
  late_per_s: number;
}

/** command.Request */
interface CutRequest {
  id: string;
  cut_kw?: number;
  limit_kw?: number;
  feed?: string;
  area?: string;
  for_s: number;
  start_at?: string;
  replaces?: string;
  note?: string;
}

/** command.Command */
interface Command extends CutRequest {
  by: string;
  clock_scale: number;
  outcome: string;
  start: string;
  started_at?: string;
  end: string;
  ended_by?: string;
  ahead?: boolean;
  origin?: { giver: string; id: string; sites: string[]; replaces?: string };
  warning?: string;
  baseline?: { kw: number };
  parts?: Part[];
  timeline?: Timeline;
}

/** timeline.Timeline */
interface Timeline extends Delivery {
  from: string;
  durable_s?: number;
  acknowledged_s?: number;
  closed?: Record<string, Progress & { reopened: number; last?: Held[] }>;
  followed_s: number;
  busy?: Held[];
  held_by?: Share[];
  takeovers?: (Delivery & { last_plan_s: number })[];
}

/** timeline.Delivery */
interface Delivery {
  leader: string;
  planned_s: number;
  routers: Arrivals;
  gates: Arrivals;
  cut_short?: boolean;
}

/** timeline.Progress */
interface Progress {
  count: number;
  done: number;
  half_s: number | null;
  p90_s: number | null;
  all_s: number | null;
}

/** timeline.Arrivals */
interface Arrivals extends Progress {
  last?: { node: string }[];
}

/** timeline.Held */
interface Held {
  machine: string;
  instance: string;
  at_s: number;
  answers?: number;
  slowdown?: number;
  api_key?: string;
  request_id?: string;
  answer_tokens?: number;
  answer_began_s?: number;
}

/** timeline.Share */
interface Share {
  api_key?: string;
  machine?: string;
  slowdown?: number;
  instances: number;
  over_s: number;
  longest_answer_tokens: number;
}

/** command.Part */
interface Part {
  site: string;
  kw: number;
  basis: "offer" | "last_offer" | "assumed";
  offer_kw: number;
  durable: boolean;
  withdrawn?: boolean;
}

/** area.PartStanding */
interface PartStanding extends Part {
  outcome?: string;
  delivered_kw: number;
  shortfall_kw: number;
  reason?: string;
}

/** area.Standing */
interface Standing {
  command: Command;
  parts: PartStanding[];
}

/** api.FleetSite */
interface FleetSite {
  site: string;
  area: string;
  state?: string;
  power_kw?: number;
  available_kw?: number;
  available_alone_kw?: number;
  trouble?: string;
}

/** api.Fleet */
interface Fleet {
  at: string;
  sites: FleetSite[];
  commands: Standing[];
}

/** dashboard.draft */
interface Draft {
  request?: CutRequest;
  problems: Record<string, string>;
  preview?: Preview;
  limit_kw?: number;
  parts?: Part[];
  held?: string[];
  warning?: string;
  open: Command[];
  calls?: Command[];
  site?: string;
  situation: string;
}

/** dashboard.forecast */
interface Preview {
  reason?: string;
  cut_kw: number;
  baseline_kw: number;
  firm: boolean;
  reach_s: number | null;
  lead_s: number | null;
  deliverable_kw: number;
  flex_share: number;
}

/** dashboard.Point */
interface Point {
  at_s: number;
  power_kw: number;
  offer_kw: number;
  meter_kw?: number;
  baseline_kw?: number;
  limit_kw?: number;
}

/** dashboard.Span */
interface Span {
  at_s: number;
  power: Extent;
  offer: Extent;
  limit_kw?: number;
}

/** dashboard.Range */
interface Extent {
  low_kw: number;
  mean_kw: number;
  high_kw: number;
}

/** dashboard.chart */
interface SiteHistory {
  points: Point[];
  spans: Span[];
  at: string;
  span_s: number;
  clock_scale: number;
}

/** dashboard.live */
interface Live {
  roster: string;
  activity: string;
  loads: string;
  slow: number[];
  open: Command[];
  past: Command[];
  calls?: Command[];
  ended_calls?: Command[];
  site?: string;
  older: number;
  situation: string;
}

/** GET /v1/dashboard/roster */
interface Roster {
  tag: string;
  pools: { pool: string; slots: number[]; names: string[]; machines: number[] }[];
  machines: string[];
}

/** GET /v1/dashboard/session */
interface Session {
  name: string;
  can_command: boolean;
  controller: string;
  controllers: Controller[];
}

interface Controller {
  name: string;
  url: string;
}
