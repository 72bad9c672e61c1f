// The machines that are slow, and those that rest.

import { byId, fill, make, row } from "./dom.js";
import { figure, kilowatts, some, utc } from "./format.js";

const slowShown = 5;

// In the order of rest.States.
const restStates = {
  closing: "Finishing answers",
  clearing: "Passing on answers",
  stopping: "Shutting down",
  off: "Off",
  waking: "Waking",
  stuck: "Stuck",
};

/** @param {Status} status */
export function showMachines(status) {
  fill(byId("slow"), ...slowRows(status));
  fill(byId("rests"), ...restRows(status));
}

/** @param {Status} status */
function slowRows({ slow_machines = [], slow_machine_count = 0 }) {
  if (slow_machine_count === 0) return [row("Slow", "none")];
  const describe = (/** @type {SlowMachine} */ { name, ratio, pool, slow_instances, instances }) => [
    row(`${name} is slow`, `${figure(ratio, 1)}× the step time`, "warn"),
    make("p", "quiet", `against the pool ${pool}; ${figure(slow_instances)} of its ${figure(instances)} engines`),
  ];
  const more = slow_machine_count > slowShown ? [row("Also slow", figure(slow_machine_count - slowShown), "warn")] : [];
  return [...slow_machines.slice(0, slowShown).flatMap(describe), ...more];
}

/** @param {Status} status */
function restRows({ rest, rest_counts = {}, at }) {
  if (!rest?.machines.length) {
    const could = rest?.could_save_kw ? [make("p", "quiet", `Rest could save ${kilowatts(rest.could_save_kw)}`)] : [];
    return [row("At rest", "none"), ...could];
  }
  const byState = Object.entries(restStates).flatMap(([state, label]) => {
    const machines = rest.machines.filter((machine) => machine.state === state);
    const count = rest_counts[state] ?? machines.length;
    const names = machines.map(({ name, problem }) => (problem ? `${name} (${problem})` : name));
    return count > 0 ? [row(label, figure(count), state === "stuck" ? "error" : ""), make("p", "quiet", some(names, 4, count))] : [];
  });
  return [
    make("h3", "", "At rest"),
    ...byState,
    row("Saved, by the meter", kilowatts(rest.saved_kw)),
    ...(rest.wake_at ? [row("Wake, unless renewed", utc(rest.wake_at, at))] : []),
    ...rest.reserves.map(({ pool, awake, reserve }) =>
      row(`Awake in ${pool}`, `${figure(awake)}, reserve ${figure(reserve)}`, awake < reserve ? "warn" : ""),
    ),
  ];
}
