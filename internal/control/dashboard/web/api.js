// Calls to the controllers. One that gets no answer goes to the next controller too.
// A change carries a ticket, so that the copies which it leaves behind do nothing.

const tokenKey = "ebbgate-token";
const hedgeMs = 600;

/** @type {Controller[]} the one that answered last comes first */
let controllers = [{ name: location.host, url: new URL(".", location.href).href }];

/** A call that failed. `outcome` says whether a command may have been recorded all the same. */
export class Problem extends Error {
  /**
   * @param {string} message
   * @param {number} status 0 if there was no reply
   * @param {"refused" | "unknown"} outcome
   * @param {string} [code] the controller's
   */
  constructor(message, status, outcome, code = "") {
    super(message);
    this.status = status;
    this.outcome = outcome;
    this.code = code;
  }

  /** Whether the token is of no use, as opposed to the controller. */
  get unauthorized() {
    return this.status === 401 || this.status === 403;
  }

  /** Whether the leader itself said no, so that asking again is pointless. */
  get final() {
    return this.status >= 400 && this.status < 500 && !this.unauthorized && this.outcome !== "unknown";
  }

  /** Whether the leader judged the change itself. No other refusal says what became of another try. */
  get verdict() {
    return ["invalid_request", "too_large", "conflict", "not_found"].includes(this.code);
  }
}

/** @param {unknown} error */
export function problemOf(error) {
  return error instanceof Problem ? error : new Problem(String(error), 0, "unknown");
}

/** @param {string} token empty to forget it */
export const setToken = (token) => sessionStorage.setItem(tokenKey, token);

export const getToken = () => sessionStorage.getItem(tokenKey) ?? "";

/** The controller that the page is talking to. */
export const serving = () => controllers[0];

/**
 * @param {Controller} controller
 * @param {string} path
 * @param {RequestInit} options
 */
async function ask({ name, url }, path, options) {
  const response = await fetch(url + path, options).catch(() => {
    throw new Problem(`${name} does not answer`, 0, "unknown");
  });
  const reply = await response.json().catch(() => null);
  if (response.ok && reply) return reply;
  if (!reply?.error?.message) throw new Problem(`the reply from ${name} (${response.status}) is not what a controller sends`, 0, "unknown");
  const message =
    response.status === 503 && reply.outcome === "unknown" ? `${name} could not confirm it with the others` : reply.error.message;
  const cause = message.replace(/^(invalid request|conflict|not found): /, "");
  throw new Problem(cause, response.status, reply.outcome ?? "refused", reply.error.code);
}

/** @param {Problem[]} problems one from each controller that was asked */
function combine(problems) {
  const answered = problems.filter((problem) => problem.status !== 0);
  const outcome = problems.some((problem) => problem.outcome === "unknown") ? "unknown" : "refused";
  const [first] = answered;
  if (first && answered.every((problem) => problem.unauthorized)) return new Problem(first.message, first.status, outcome);
  const causes = problems.map((problem) => problem.message).sort();
  return new Problem(causes.join("; "), 0, outcome);
}

/**
 * @param {string} method
 * @param {string} path relative, so that the page also works under a proxy's prefix
 * @param {object} [body]
 * @param {Record<string, string>} [headers]
 * @returns {Promise<any>}
 */
function call(method, path, body, headers) {
  const settled = new AbortController();
  /** @type {RequestInit} */
  const options = {
    method,
    headers: { Authorization: `Bearer ${getToken()}`, "Content-Type": "application/json", ...headers },
    body: body ? JSON.stringify(body) : null,
    signal: AbortSignal.any([settled.signal, AbortSignal.timeout(method === "GET" ? 6000 : 10000)]),
  };
  const [untried, count] = [[...controllers], controllers.length];
  /** @type {Problem[]} */
  const problems = [];
  let hedge = 0;
  return new Promise((resolve, reject) => {
    const tryNext = async () => {
      clearTimeout(hedge);
      const controller = untried.shift();
      if (!controller || settled.signal.aborted) return;
      hedge = setTimeout(tryNext, hedgeMs);
      try {
        resolve(await ask(controller, path, options));
        controllers.sort((a, b) => Number(b === controller) - Number(a === controller));
      } catch (failure) {
        const problem = problemOf(failure);
        const othersRefused = problems.filter(({ outcome }) => outcome === "refused").length === count - untried.length - 1;
        if (problem.final && !problem.verdict && method !== "GET" && !othersRefused)
          reject(new Problem(problem.message, problem.status, "unknown", problem.code));
        else if (problem.final) reject(problem);
        else if (problems.push(problem) === count) reject(combine(problems));
        else tryNext();
      }
    };
    tryNext();
  }).finally(() => settled.abort());
}

/**
 * @param {string} method
 * @param {string} path
 * @param {object} [body]
 * @returns {Promise<any>}
 */
async function change(method, path, body) {
  const { ticket } = await call("GET", "v1/ticket").catch((failure) => {
    const { message, status } = problemOf(failure);
    throw new Problem(message, status, "refused");
  });
  return call(method, path, body, { "Ebbgate-Ticket": ticket }).catch((failure) => {
    if (problemOf(failure).code === "overtaken") return change(method, path, body);
    throw failure;
  });
}

/** Also learns where the other controllers are. */
export async function getSession() {
  /** @type {Session} */
  const session = await call("GET", "v1/dashboard/session");
  // The address that worked is kept, since the one in the config may not be this browser's way in.
  const own = { name: session.controller, url: serving()?.url ?? "" };
  controllers = [own, ...session.controllers.filter(({ name, url }) => name !== own.name || url !== own.url)];
  return session;
}

/** @returns {Promise<Status>} */
export const getStatus = () => call("GET", "v1/status?brief=true");

/** @returns {Promise<Fleet>} */
export const getFleet = () => call("GET", "v1/fleet");

/** @returns {Promise<Roster>} */
export const getRoster = () => call("GET", "v1/dashboard/roster");

/** @type {(past: number) => Promise<Live>} */
export const getLive = (past) => call("GET", `v1/dashboard/live?past=${past}`);

/** @type {(windowS: number) => Promise<SiteHistory>} */
export const getHistory = (windowS) => call("GET", `v1/dashboard/history?window_s=${windowS}`);

/** @type {(form: string) => Promise<Draft>} */
export const getDraft = (form) => call("GET", `v1/dashboard/draft?${form}`);

/** @type {(id: string) => Promise<{html: string}>} */
export const getReport = (id) => call("GET", `v1/dashboard/report?id=${encodeURIComponent(id)}`);

/** @type {(id: string) => Promise<Command>} */
export const getCommand = (id) => call("GET", `v1/curtailments/${encodeURIComponent(id)}`);

/**
 * The leader refuses it if the commands are no longer those that were shown, or if its own start has passed.
 * @type {(request: CutRequest, situation: string) => Promise<Command>}
 */
export const curtail = (request, situation) => {
  const assumed = new URLSearchParams({ situation, ...(request.start_at && { before: request.start_at }) });
  return change("POST", `v1/curtailments?${assumed}`, request);
};

/** @type {(id: string, situation: string) => Promise<Command>} */
export const release = (id, situation) => change("DELETE", `v1/curtailments/${encodeURIComponent(id)}?situation=${situation}`);
