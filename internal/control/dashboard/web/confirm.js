// The last step before anything is sent, and the account of what came of it.

import { problemOf } from "./api.js";
import { byId, control, fill } from "./dom.js";
import { account, unconfirmed } from "./effects.js";
import { sentence, upperFirst } from "./format.js";

const dialog = control("confirm-dialog", HTMLDialogElement);
const [go, back, cancel] = [control("confirm", HTMLButtonElement), byId("confirm-back"), byId("confirm-cancel")];
const receipt = byId("receipt");
// The dialog can open under the finger, and the second tap of a double tap comes within half a second.
const readMs = 800;
let sending = false;
let arming = 0;
/** @type {(Receipt & {at: number}) | undefined} what the receipt tells of, and when the page was told */
let told;
/** @type {Reviewed | undefined} unset once the button has been pressed, since a change itself alters the situation */
let unsent;

/**
 * What the operator was shown. The leader refuses a change once that is no longer so.
 * @typedef {object} Reviewed
 * @property {string} situation
 * @property {string | undefined} [before] a start that has yet to come
 */

/**
 * The commands that an act has changed, as the controllers now have them.
 * @typedef {object} Receipt
 * @property {string} [lead] goes before the first
 * @property {Command[]} commands
 */

/**
 * @typedef {object} Step
 * @property {string} title
 * @property {string} verb
 * @property {string} subject names the act in a message that outlives the dialog
 * @property {string} [leave] the label of the button that sends nothing
 * @property {HTMLElement[]} body
 * @property {Reviewed} reviewed
 * @property {() => Promise<Receipt | string>} act must be safe to repeat. A string says why it changed nothing
 * @property {() => void} [goBack]
 */

/**
 * Says what came of an act, until the next one or a click on Dismiss.
 * @param {string} tone
 * @param {string} text
 */
export function tell(tone, text) {
  told = undefined;
  [receipt.className, receipt.hidden] = [`notice ${tone}`, false];
  fill(byId("receipt-text"), text);
}

/** @param {Receipt} changed */
function showReceipt({ lead = "", commands }) {
  receipt.className = `notice ${commands.some((command) => unconfirmed(command).length > 0) ? "warn" : "good"}`;
  fill(byId("receipt-text"), commands.map((command, i) => `${upperFirst((i === 0 ? lead : "") + account(command))}.`).join(" "));
}

/**
 * Keeps the receipt true as its commands start and end, and as sites confirm that.
 * @param {Command[]} listed
 * @param {number} askedAt a list that was asked for before the act may not show it
 */
export function followReceipt(listed, askedAt) {
  if (!told || askedAt < told.at) return;
  told.commands = told.commands.map((was) => listed.find(({ id, origin }) => id === was.id && origin?.giver === was.origin?.giver) ?? was);
  showReceipt(told);
}

/**
 * Withdraws an open confirmation while the leader would refuse it.
 * @param {string} situation
 * @param {string} now by the leader's clock
 */
export function followSituation(situation, now) {
  if (!unsent || !dialog.open) return;
  let why = situation === unsent.situation ? "" : "a command has been given, has started or has ended since it was shown";
  if (unsent.before && Date.parse(now) >= Date.parse(unsent.before)) why = "its start has passed";
  progress("error", why && `This is out of date: ${why}. Review it again.`);
  if (why && document.activeElement === go) cancel.focus();
  go.hidden = why !== "";
}

/** For a sign-out, after which the next person must not read it as theirs. */
export function dropReceipt() {
  [told, receipt.hidden] = [undefined, true];
  fill(byId("receipt-text"), "");
}

/** @param {boolean} value */
function setSending(value) {
  sending = value;
  // A disabled button would drop the focus.
  for (const button of [go, back, cancel]) button.ariaDisabled = String(value);
  dialog.setAttribute("closedby", value ? "none" : "closerequest");
}

/**
 * @param {string} tone
 * @param {string} text
 */
function progress(tone, text) {
  byId("confirm-error").className = tone;
  fill(byId("confirm-error"), text);
}

/** Nothing can be confirmed until the dialog has been open, and untouched, for long enough to be seen. */
function armLater() {
  clearTimeout(arming);
  go.disabled = true;
  arming = setTimeout(() => {
    go.disabled = false;
  }, readMs);
}

/** @param {Step} step */
export function confirm({ title, verb, subject, leave = "Cancel", body, reviewed, act, goBack }) {
  if (sending) return dialog.showModal();
  unsent = reviewed;
  fill(byId("confirm-title"), title);
  byId("confirm-body").replaceChildren(...body);
  progress("", "");
  [go.textContent, go.hidden, back.hidden, cancel.textContent] = [verb, false, !goBack, leave];
  back.onclick = () => {
    if (sending) return;
    dialog.close();
    goBack?.();
  };
  let uncertain = false;
  /** @type {(tone: string, text: string) => void} */
  const say = (tone, text) => {
    progress(tone, text);
    tell(tone, `${subject}: ${text}`);
  };
  go.onclick = async () => {
    if (sending) return;
    setSending(true);
    unsent = undefined;
    // From here on, leaving undoes nothing, and the button must not suggest that it does.
    cancel.textContent = "Close";
    say("warn", "Sent, and waiting for the controllers. It can no longer be called back.");
    const result = await act().catch(problemOf);
    setSending(false);
    if (result instanceof Error) {
      uncertain = !result.verdict && (uncertain || result.outcome === "unknown");
      const again = result.final ? "" : " Trying again is safe.";
      const advice = uncertain ? `It may have been recorded: see Commands.${again}` : "Nothing was recorded.";
      say("error", `${advice} The cause: ${result.message}.`);
      // An edited command would get a new id, and could run beside this one.
      [go.textContent, go.hidden, back.hidden] = ["Try again", result.final, uncertain || !goBack];
    } else if (typeof result === "string") {
      progress("error", sentence(result));
      tell("error", sentence(result));
      [go.hidden, back.hidden] = [true, true];
    } else {
      [told, receipt.hidden] = [{ ...result, at: performance.now() }, false];
      showReceipt(result);
      dialog.close();
    }
    if (!dialog.open) receipt.focus();
    else if (go.hidden) cancel.focus();
  };
  armLater();
  dialog.showModal();
  cancel.focus();
}

dialog.addEventListener("pointerdown", () => go.disabled && armLater());
cancel.onclick = () => sending || dialog.close();
dialog.addEventListener("cancel", (event) => sending && event.preventDefault());
byId("receipt-dismiss").onclick = () => {
  receipt.hidden = true;
  byId("call").focus();
};
