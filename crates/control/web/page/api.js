// Everything on the page comes through here, with the token.

const TOKEN = "forklog-token";
const PATIENCE_MS = 5000;

export const hasToken = () => sessionStorage.getItem(TOKEN) !== null;
export const setToken = (token) => sessionStorage.setItem(TOKEN, token);
export const forgetToken = () => sessionStorage.removeItem(TOKEN);

const failure = (kind, message) => Object.assign(new Error(message), { kind });

/** `fetch` refuses some characters in a header, and that looks just like a lost connection. */
function authorization() {
  const token = sessionStorage.getItem(TOKEN);
  if (/^[!-~]*$/.test(token)) return `Bearer ${token}`;
  throw failure("denied", "the token has a stray character, such as a curly quote or an invisible one");
}

/** Gives the answer's text. An error has the API's `kind`, or "unanswered". */
async function request(path, options) {
  const headers = { Authorization: authorization() };
  const signal = AbortSignal.timeout(PATIENCE_MS);
  let refusal;
  try {
    const response = await fetch(path, { headers, signal, ...options });
    if (response.ok) return await response.text();
    const { error } = await response.json();
    refusal = failure(error.kind, error.message);
  } catch {
    // A proxy's own error page is no answer from the server either.
    throw failure("unanswered", "no answer came");
  }
  throw refusal;
}

export async function call(name, body = {}) {
  return JSON.parse(await request(`v1/${name}`, { method: "POST", body: JSON.stringify(body) }));
}

export const metrics = () => request("metrics");
