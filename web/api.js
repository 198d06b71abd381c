// Calls the manager that served the page. The token is kept until the browser tab closes.

const TOKEN_KEY = 'bifrost-token';
const READ_TIMEOUT_MS = 5000;
const WRITE_TIMEOUT_MS = 20000;

// The manager refused the request and changed nothing.
export class RefusalError extends Error {
  /** @param {{code: string, message: string}} error */
  constructor({code, message}) {
    super(message);
    this.code = code;
  }
}

// The request may have reached the manager, and may still take effect.
export class UnknownOutcomeError extends Error {}

// Too few nodes have stored the change. The message says whether it is in force.
export class UnconfirmedError extends UnknownOutcomeError {}

export function hasToken() {
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

/** @param {string} token */
export function storeToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
}

export function clearToken() {
  sessionStorage.removeItem(TOKEN_KEY);
}

/**
 * Resolves to the body of a successful response.
 * @param {string} method
 * @param {string} path Relative to /v1/.
 * @param {object} [body]
 * @param {string} [entityTag]
 */
async function fetchText(method, path, body, entityTag) {
  const controller = new AbortController();
  setTimeout(() => controller.abort(), method === 'GET' ? READ_TIMEOUT_MS : WRITE_TIMEOUT_MS);
  let response;
  let error;
  try {
    response = await fetch(`v1/${path}`, {
      method,
      headers: {
        Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}`,
        ...(entityTag && {'If-Match': entityTag}),
      },
      body: JSON.stringify(body),
      signal: controller.signal,
    });
    if (response.ok) return await response.text();
    const {code, message} = (await response.json()).error;
    error = {code, message};
  } catch {
    throw new UnknownOutcomeError('the manager does not answer');
  }
  if (response.status < 500 || error.code === 'busy') throw new RefusalError(error);
  if (error.code === 'unconfirmed') throw new UnconfirmedError(error.message);
  throw new UnknownOutcomeError(error.message);
}

/**
 * Resolves to the version of a change, so that no late copy of it can replace a later change.
 * Without an answer, the manager dates the change by its arrival.
 * @param {string} method
 * @param {string} path Relative to /v1/.
 * @returns {Promise<string | undefined>}
 */
export function fetchEntityTag(method, path) {
  // Alerts and revocations never wait for other nodes.
  const isUrgent = path === 'incidents' || (method === 'DELETE' && path.startsWith('leases'));
  return callApi('GET', `version?consistency=${isUrgent ? 'local' : 'quorum'}`)
    .then(({etag}) => etag, () => undefined);
}

/**
 * Rejects with a RefusalError or an UnknownOutcomeError.
 * @param {string} method
 * @param {string} path Relative to /v1/.
 * @param {object} [body]
 * @param {string} [entityTag] The version of a change. By default, a new one.
 * @returns {Promise<any>}
 */
export async function callApi(method, path, body, entityTag) {
  if (method !== 'GET' && !entityTag) entityTag = await fetchEntityTag(method, path);
  return JSON.parse(await fetchText(method, path, body, entityTag));
}

/**
 * Calls a route that needs neither a token nor a version.
 * @param {string} method
 * @param {string} path Relative to /v1/.
 * @param {object} [body]
 * @returns {Promise<any>}
 */
export async function callPublicApi(method, path, body) {
  return JSON.parse(await fetchText(method, path, body));
}

/**
 * @param {string} content
 * @param {string} fileName
 */
function saveFile(content, fileName) {
  const link = document.createElement('a');
  link.href = URL.createObjectURL(new Blob([content]));
  link.download = fileName;
  link.click();
  URL.revokeObjectURL(link.href);
}

/**
 * Saves the response to a GET request as a file.
 * @param {string} path Relative to /v1/.
 * @param {string} fileName
 */
export async function downloadFile(path, fileName) {
  saveFile(await fetchText('GET', path), fileName);
}

// Saves the token as a file for `bifrost --token-file`.
export function downloadToken() {
  saveFile(`${sessionStorage.getItem(TOKEN_KEY)}\n`, 'bifrost.token');
}
