// Sign-in, navigation and polling.
import {loadAlliancePage} from './alliance_page.js';
import {
  callApi, callPublicApi, clearToken, downloadToken, hasToken, RefusalError,
} from './api.js';
import {loadAuditPage} from './audit_page.js';
import {renderBadge, renderBrand, renderPageHeader} from './components.js';
import {h, patchChildren} from './dom.js';
import {synchronizeFilterForm} from './filter_form.js';
import {formatConstant, formatError, formatTime} from './format.js';
import {countUnhealthyNodes, renderHealthPage} from './health_page.js';
import {loadIncidentPage} from './incident_page.js';
import {loadIncidentsPage} from './incidents_page.js';
import {loadLeasesPage} from './leases_page.js';
import {completeSignIn, renderSignIn} from './sign_in.js';

const POLL_INTERVAL_MS = 1000;
// A poll makes two reads, and all tabs of a customer share a quota of 10 a second.
const SCOPED_POLL_INTERVAL_MS = 2000;
/** @type {PageContext['controls']} */
const DEFAULT_CONTROLS =
  {filter: '', showsAll: false, showsBitRate: false, selectedLink: '', timeline: null};

const root = /** @type {HTMLElement} */ (document.getElementById('page'));
let controls = {...DEFAULT_CONTROLS};
/** @type {PageContext | null} */
let lastContext = null;
/** @type {PageRenderer | null} */
let lastRenderer = null;
// Why the last refresh failed, or ''.
let refreshProblem = '';
let refreshCount = 0;
let pollTimer = 0;
let hasProvider = false;
let signInProblem = '';

function parseLocation() {
  const [, section, argument] = location.hash.split('/');
  return {section: section || 'incidents', argument: argument || ''};
}

/** @param {string} reason */
function renderNotFoundPage(reason) {
  return renderPageHeader('Not found', reason, h('a', {href: '#/incidents'}, 'List the incidents'));
}

/**
 * For a page without controls.
 * @param {Content} content
 * @returns {PageRenderer}
 */
function makeRenderer(content) {
  return () => content;
}

/**
 * @param {PageContext} context
 * @returns {Promise<PageRenderer>}
 */
async function loadPage(context) {
  const {section, argument} = parseLocation();
  const {status} = context;
  if (status !== null) {
    if (section === 'leases') return loadLeasesPage(context);
    if (section === 'health') return () => renderHealthPage({...context, status});
    if (section === 'alliance') return loadAlliancePage().then(makeRenderer);
    if (section === 'audit') return loadAuditPage(argument).then(makeRenderer);
  }
  if (section !== 'incidents') {
    return makeRenderer(renderNotFoundPage(`There is no page ${location.hash}.`));
  }
  if (!argument || argument.startsWith('?')) return loadIncidentsPage(context, argument);
  return loadIncidentPage(context, argument).catch((error) => {
    if (!(error instanceof RefusalError && error.code === 'not_found')) throw error;
    return makeRenderer(renderNotFoundPage(`This manager has no incident ${argument}.`));
  });
}

function showSignIn() {
  /** @param {unknown} error */
  const onError = (error) => discardToken(`Cannot sign in: ${formatError(error)}.`);
  const onToken = () => {
    signInProblem = refreshProblem = '';
    showSignIn();
    refresh();
  };
  const problem = refreshProblem ? `Cannot sign in: ${refreshProblem}.` : signInProblem;
  patchChildren(root, renderSignIn(problem, hasProvider, {onToken, onError}));
}

function discardToken(problem = '') {
  clearToken();
  clearTimeout(pollTimer);
  ++refreshCount;
  lastContext = lastRenderer = null;
  refreshProblem = '';
  controls = {...DEFAULT_CONTROLS};
  signInProblem = problem;
  showSignIn();
}

/** @param {Session} session */
async function signOut(session) {
  try {
    if (session.signed_in) await callApi('DELETE', 'session');
    discardToken();
  } catch (error) {
    discardToken(`A copy of the session's token may stay valid: ${formatError(error)}.`);
  }
}

/** @param {PageContext} context */
function renderNavigation({session, status, leases}) {
  const waitingCount = leases.filter((lease) => lease.state === 'awaiting_approval').length;
  const unhealthyCount = status === null ? 0 : countUnhealthyNodes(status);
  /** @type {(section: string, ...content: Content[]) => Content} */
  const renderLink = (section, ...content) => h('a',
    {href: `#/${section}`, 'aria-current': section === parseLocation().section && 'page'}, content);
  return h('nav', {},
    renderBrand(),
    renderLink('incidents', 'Incidents'),
    status !== null && [
      renderLink('leases', 'Leases', waitingCount > 0 ?
        renderBadge('warning', `${waitingCount} to approve`) :
        leases.length > 0 && renderBadge('neutral', String(leases.length))),
      renderLink('health', 'Health',
        unhealthyCount > 0 && renderBadge('critical', `${unhealthyCount} unhealthy`)),
      renderLink('alliance', 'Alliance'),
      renderLink('audit', 'Audit log'),
    ],
    h('div.identity', {},
      h('b', {}, `AS${session.asn}${status === null ? '' : `, manager ${status.name}`}`),
      ` ${session.name} (${formatConstant(session.role)})`),
    session.signed_in && h('button', {'data-key': 'token', onclick: downloadToken}, 'CLI token'),
    h('button', {onclick: () => signOut(session)}, 'Sign out'));
}

// A scoped token may read neither the status nor the leases.
async function loadContext() {
  /** @type {Session} */
  const session = await callApi('GET', 'session');
  const [status, {leases, complete}] = session.prefixes === null ?
    await Promise.all([callApi('GET', 'status'), callApi('GET', 'leases')]) :
    [null, {leases: [], complete: true}];
  return {session, status, leases, hasAllLeases: complete, controls, refresh, render: showPage};
}

/**
 * @param {PageContext} context
 * @param {string} problem Why the last refresh failed, or ''.
 */
function renderPage(context, problem) {
  const {status, session} = context;
  const staleNote = lastRenderer ? ` Showing data from ${formatTime(session.unix_s)}.` : '';
  /** @type {(severity: Severity, text: string) => Content} */
  const renderBanner = (severity, text) => h(`p.banner.${severity}`, {role: 'alert'}, text);
  return [
    renderNavigation(context),
    h('div.banners', {},
      problem !== '' && renderBanner('critical', `Cannot refresh: ${problem}.${staleNote}`),
      status && status.errors.map((error) => renderBanner('critical', `Error: ${error}.`)),
      status && status.history === 'possibly_stale' && renderBanner('warning',
        'This replica cannot confirm that its incidents and audit log are current.'),
      status && !status.has_quorum && renderBanner('warning',
        'Too few managers and enforcers are available. Changes apply, but are not confirmed.'),
      !context.hasAllLeases && renderBanner('warning',
        'An enforcer or its router does not answer. It may hold leases that are not shown.')),
    h(problem ? 'main.stale' : 'main', {},
      lastRenderer ? lastRenderer() : h('p.empty', {}, 'Waiting for the manager.')),
  ];
}

// Shows the data of the last refresh, with the current controls.
function showPage() {
  if (lastContext) patchChildren(root, renderPage(lastContext, refreshProblem));
  else showSignIn();
}

// A refresh supersedes the earlier ones that are still waiting for the manager.
async function refresh() {
  if (!hasToken()) return discardToken();
  const refreshNumber = ++refreshCount;
  clearTimeout(pollTimer);
  let problem = '';
  try {
    const context = await loadContext();
    if (refreshNumber !== refreshCount) return;
    lastContext = context;
    const renderer = await loadPage(lastContext);
    if (refreshNumber !== refreshCount) return;
    lastRenderer = renderer;
  } catch (error) {
    if (refreshNumber !== refreshCount) return;
    if (error instanceof RefusalError && error.code === 'unauthorized') {
      return discardToken(lastContext && lastContext.session.signed_in ?
        'The session has ended.' : 'The token is not valid.');
    }
    // The grants of a person have been removed.
    if (error instanceof RefusalError && error.code === 'forbidden') {
      return discardToken(`Access is denied: ${error.message}.`);
    }
    problem = formatError(error);
  }
  const isScoped = lastContext !== null && lastContext.status === null;
  pollTimer = setTimeout(refresh, isScoped ? SCOPED_POLL_INTERVAL_MS : POLL_INTERVAL_MS);
  refreshProblem = problem;
  showPage();
}

window.onhashchange = ({oldURL, newURL}) => {
  controls = {...DEFAULT_CONTROLS};
  // A list's filter is part of the location, and its form keeps the focus.
  const keepsList = [/#\/audit/, /^[^#]*(#\/incidents(\/\?.*)?)?$/]
    .some((pattern) => pattern.test(oldURL) && pattern.test(newURL));
  if (!keepsList) lastRenderer = null;
  if (hasToken()) showPage();
  window.scrollTo(0, 0);
  synchronizeFilterForm(parseLocation().argument);
  refresh();
};
completeSignIn().then(refresh, (error) => discardToken(`Cannot sign in: ${formatError(error)}.`));
callPublicApi('GET', 'sign-in').then((/** @type {SignInOptions} */ {oidc}) => {
  hasProvider = oidc !== null;
  if (root.querySelector('form.sign-in')) showSignIn();
}, () => {});
