// Figures as an operator reads them. The locale is fixed: 1,200 must not read as 1.2 on the next desk.

// Making a format takes far longer than using one.
const formats = [0, 1, 2].map((digits) => new Intl.NumberFormat("en-US", { minimumFractionDigits: digits, maximumFractionDigits: digits }));

/**
 * @param {number} value
 * @param {0 | 1 | 2} [decimals]
 */
export function figure(value, decimals = 0) {
  const rounded = Number(value.toFixed(decimals)) || 0; // never "-0"
  return formats[decimals]?.format(rounded) ?? "";
}

/** @param {number} value */
export const fine = (value) => figure(value, Math.abs(value) < 100 ? 1 : 0);

/** @param {number} kw */
export const kilowatts = (kw) => `${fine(kw)} kW`;

/**
 * @param {number} amount
 * @param {string} currency an ISO 4217 code
 */
export const money = (amount, currency) =>
  amount.toLocaleString("en-US", { style: "currency", currency, minimumFractionDigits: 0, maximumSignificantDigits: 3 });

/** @param {number} share */
export const percent = (share) => `${figure(100 * share)}%`;

/** @param {number} seconds as 1:05 or 2:00:00 */
export function countdown(seconds) {
  const whole = Math.max(Math.round(seconds), 0);
  const two = (/** @type {number} */ part) => String(part % 60).padStart(2, "0");
  const minutes = Math.floor(whole / 60);
  return whole < 3600 ? `${minutes}:${two(whole)}` : `${Math.floor(minutes / 60)}:${two(minutes)}:${two(whole)}`;
}

/** @param {number} seconds as 1 h 30 min */
export function span(seconds) {
  const parts = [
    [Math.floor(seconds / 3600), "h"],
    [Math.floor(seconds / 60) % 60, "min"],
    [Number((seconds % 60).toFixed(3)), "s"],
  ];
  return parts.flatMap((part) => (part[0] ? part : [])).join(" ") || "0 s";
}

/** @param {number} seconds */
export const age = (seconds) => span(seconds < 120 ? Math.floor(seconds) : 60 * Math.floor(seconds / 60));

/**
 * @param {string} time
 * @param {string} [now] the date is left out if it is that of now
 */
export function utc(time, now) {
  const text = new Date(time).toISOString();
  const sameDay = now && text.slice(0, 10) === new Date(now).toISOString().slice(0, 10);
  return `${text.slice(sameDay ? 11 : 0, 19).replace("T", " ")} UTC`;
}

/** @param {string} text */
export const upperFirst = (text) => text.charAt(0).toUpperCase() + text.slice(1);

/** @param {string} text */
export const sentence = (text) => `${upperFirst(text)}.`;

/**
 * What an operator asked is never rounded. A site's part was worked out, and is shown to the watt.
 * @param {CutRequest & Partial<Command>} request
 */
export function asked({ cut_kw, limit_kw, feed, area, parts, by }) {
  const isPart = area && by && !parts;
  const kw = (limit_kw ?? cut_kw ?? 0).toLocaleString("en-US", isPart ? { maximumFractionDigits: 3 } : { maximumSignificantDigits: 12 });
  let scope = feed ? ` on the feed ${feed}` : "";
  if (area) scope = isPart ? ` as this site's part for the area ${area}` : ` in the area ${area}`;
  return `${limit_kw === undefined ? "cut" : "ceiling"} of ${kw} kW${scope}`;
}

/** @param {Command} command */
export const named = (command) => `${asked(command)} by ${command.by} (${command.id})`;

/** @param {string[]} names as a, b and c */
export const together = (names) => new Intl.ListFormat("en-GB").format(names);

/**
 * The first few names, and how many more there are.
 * @param {string[]} names
 * @param {number} shown
 * @param {number} [count] if names does not have them all
 */
export function some(names, shown, count = names.length) {
  const first = names.slice(0, shown);
  return `${first.join(", ")}${count > first.length ? ` and ${figure(count - first.length)} more` : ""}`;
}

/**
 * Whether a site's part of a cut is too small to show. Such a part still holds the site to its baseline.
 * @param {number} kw
 */
export const onlyHolds = (kw) => kw < 0.05;

/**
 * Whether a command's start has yet to come.
 * @param {Command} command
 */
export const pending = ({ outcome, ahead }) => outcome === "scheduled" || Boolean(ahead);

/**
 * The name by which a release reaches a command and no other. Sites choose their ids without asking each other.
 * @param {Command} command
 * @param {string | undefined} site this one, if it is in a fleet
 */
export function fullName({ id, origin, parts }, site) {
  const giver = (parts && origin?.giver) || site;
  return giver ? `${id}@${giver}` : id;
}

/**
 * Whether a command is this site's part of a call.
 * @param {Command} command
 * @param {Command} call
 * @param {string | undefined} site
 */
export const isPartOf = ({ origin }, call, site) => Boolean(call.parts) && `${origin?.id}@${origin?.giver}` === fullName(call, site);
