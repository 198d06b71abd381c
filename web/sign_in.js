// The sign-in page, and the browser's part of OpenID Connect's authorization code flow with PKCE.
// The manager redeems the code, so the console calls no other origin.
import {callPublicApi, hasToken, storeToken} from './api.js';
import {renderBrand, renderNote} from './components.js';
import {h} from './dom.js';

const REQUEST_KEY = 'bifrost-authorization-request';

/** @param {ArrayBuffer} bytes */
function encodeBase64Url(bytes) {
  return btoa(String.fromCharCode(...new Uint8Array(bytes)))
    .replace(/\+/g, '-').replace(/\//g, '_').replace(/=/g, '');
}

function generateSecret() {
  return encodeBase64Url(crypto.getRandomValues(new Uint8Array(32)).buffer);
}

function getRedirectUri() {
  return location.origin + location.pathname;
}

async function redirectToProvider() {
  if (!window.isSecureContext) throw new Error('single sign-on needs https, or a loopback address');
  /** @type {SignInOptions} */
  const {oidc} = await callPublicApi('GET', 'sign-in');
  if (!oidc || !oidc.authorization_url) {
    throw new Error('this manager cannot reach the sign-on provider; use an API token');
  }
  const request = {
    state: generateSecret(), nonce: generateSecret(), verifier: generateSecret(),
    hash: location.hash,
  };
  const digest = await crypto.subtle.digest('SHA-256', new TextEncoder().encode(request.verifier));
  sessionStorage.setItem(REQUEST_KEY, JSON.stringify(request));
  location.assign(`${oidc.authorization_url}&${new URLSearchParams({
    redirect_uri: getRedirectUri(), state: request.state, nonce: request.nonce,
    code_challenge: encodeBase64Url(digest),
  })}`);
}

// If the provider has redirected to this page, stores the session's token or rejects.
export async function completeSignIn() {
  const response = new URLSearchParams(location.search);
  if (!response.has('code') && !response.has('error')) return;
  const request = JSON.parse(sessionStorage.getItem(REQUEST_KEY) || '{}');
  sessionStorage.removeItem(REQUEST_KEY);
  history.replaceState(null, '', getRedirectUri() + (request.hash || ''));
  if (!request.state || response.get('state') !== request.state) {
    throw new Error('this tab did not start that sign-in');
  }
  if (response.has('error')) {
    throw new Error(
      `the provider answered ${response.get('error_description') || response.get('error')}`);
  }
  const {token} = await callPublicApi('POST', 'sign-in', {
    code: response.get('code'), code_verifier: request.verifier, redirect_uri: getRedirectUri(),
    nonce: request.nonce,
  });
  storeToken(token);
}

/**
 * @param {string} problem
 * @param {boolean} hasProvider
 * @param {{onToken: () => void, onError: (error: unknown) => void}} handlers
 */
export function renderSignIn(problem, hasProvider, {onToken, onError}) {
  /** @param {SubmitEvent & {target: HTMLFormElement}} event */
  const onsubmit = (event) => {
    event.preventDefault();
    storeToken(String(new FormData(event.target).get('token')).trim());
    event.target.reset();
    onToken();
  };
  const onclick = () => redirectToProvider().catch(onError);
  return h('form.card.sign-in', {onsubmit},
    renderBrand(),
    hasProvider &&
      h('button.primary', {type: 'button', 'data-key': 'provider', onclick}, 'Single sign-on'),
    h('label', {'data-key': 'token'}, 'API token', h('input',
      {name: 'token', type: 'password', required: true, autofocus: true, pattern: '[ -~]+'})),
    renderNote("The content of a token file named in this manager's configuration."),
    h('p.problem', {role: 'alert', hidden: !problem}, problem),
    h('p.notice', {role: 'status', hidden: !hasToken() || problem !== ''}, 'Signing in.'),
    h(hasProvider ? 'button.secondary' : 'button.primary', {}, 'Sign in'));
}
