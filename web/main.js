// Sign-in, navigation and polling.
import {callApi, clearToken, hasToken, RefusalError, storeToken} from './api.js';
import {loadAuditPage, synchronizeAuditFilter} from './audit_page.js';
import {renderBadge, renderNote, renderPageHeader} from './components.js';
import {h, patchChildren} from './dom.js';
import {formatConstant, formatError, formatTime} from './format.js';
import {countUnhealthyNodes, renderHealthPage} from './health_page.js';
import {loadIncidentPage} from './incident_page.js';
import {loadIncidentsPage} from './incidents_page.js';
import {loadLeasesPage} from './leases_page.js';

const POLL_INTERVAL_MS = 1000;
const DEFAULT_CONTROLS = {filter: '', showsAll: false, showsBitRate: false, selectedLink: ''};

const root = /** @type {HTMLElement} */ (document.getElementById('page'));
let controls = {...DEFAULT_CONTROLS};
/** @type {PageContext | null} */
let lastContext = null;
/** @type {Content} */
let lastContent = null;
let refreshCount = 0;
let pollTimer = 0;

function parseLocation() {
  const [, section, argument] = location.hash.split('/');
  return {section: section || 'incidents', argument: argument || ''};
}

/** @param {string} reason */
function renderNotFoundPage(reason) {
  return renderPageHeader('Not found', reason, h('a', {href: '#/incidents'}, 'List the incidents'));
}

/** @param {PageContext} context */
async function loadPage(context) {
  const {section, argument} = parseLocation();
  if (section === 'leases') return loadLeasesPage(context);
  if (section === 'health') return renderHealthPage(context);
  if (section === 'audit') return loadAuditPage(argument);
  if (section !== 'incidents') return renderNotFoundPage(`There is no page ${location.hash}.`);
  if (!argument) return loadIncidentsPage(context);
  return loadIncidentPage(context, argument).catch((error) => {
    if (!(error instanceof RefusalError && error.code === 'not_found')) throw error;
    return renderNotFoundPage(`This manager has no incident ${argument}.`);
  });
}

function renderBrand() {
  return h('div.brand', {}, h('img', {src: 'icon.svg', alt: ''}), 'Bifrost');
}

/** @param {string} problem */
function renderSignIn(problem) {
  /** @param {SubmitEvent & {target: HTMLFormElement}} event */
  const onsubmit = (event) => {
    event.preventDefault();
    storeToken(String(new FormData(event.target).get('token')).trim());
    event.target.reset();
    refresh();
  };
  return h('form.card.sign-in', {onsubmit},
    renderBrand(),
    h('label', {}, 'API token', h('input',
      {name: 'token', type: 'password', required: true, autofocus: true, pattern: '[ -~]+'})),
    renderNote("The content of a token file named in this manager's configuration."),
    h('p.problem', {role: 'alert', hidden: !problem}, problem),
    h('button.primary', {}, 'Sign in'));
}

function signOut(problem = '') {
  clearToken();
  clearTimeout(pollTimer);
  ++refreshCount;
  lastContext = lastContent = null;
  controls = {...DEFAULT_CONTROLS};
  patchChildren(root, renderSignIn(problem));
}

/** @param {PageContext} context */
function renderNavigation({status, leases}) {
  const waitingCount = leases.filter((lease) => lease.state === 'awaiting_approval').length;
  const unhealthyCount = countUnhealthyNodes(status);
  /** @type {(section: string, ...content: Content[]) => Content} */
  const renderLink = (section, ...content) => h('a',
    {href: `#/${section}`, 'aria-current': section === parseLocation().section && 'page'}, content);
  return h('nav', {},
    renderBrand(),
    renderLink('incidents', 'Incidents'),
    renderLink('leases', 'Leases', waitingCount > 0 ?
      renderBadge('warning', `${waitingCount} to approve`) :
      leases.length > 0 && renderBadge('neutral', String(leases.length))),
    renderLink('health', 'Health',
      unhealthyCount > 0 && renderBadge('critical', `${unhealthyCount} unhealthy`)),
    renderLink('audit', 'Audit log'),
    h('div.identity', {}, h('b', {}, `AS${status.asn}, manager ${status.name}`),
      ` ${status.token.name} (${formatConstant(status.token.role)})`),
    h('button', {onclick: () => signOut()}, 'Sign out'));
}

/** @param {string} problem Why the last refresh failed, or ''. */
function renderPage(problem) {
  const status = lastContext && lastContext.status;
  const staleNote = status && lastContent ? ` Showing data from ${formatTime(status.unix_s)}.` : '';
  /** @type {(severity: Severity, text: string) => Content} */
  const renderBanner = (severity, text) => h(`p.banner.${severity}`, {role: 'alert'}, text);
  return [
    lastContext && renderNavigation(lastContext),
    h('div.banners', {},
      problem !== '' && renderBanner('critical', `Cannot refresh: ${problem}.${staleNote}`),
      status && status.errors.map((error) => renderBanner('critical', `Error: ${error}.`)),
      status && status.history === 'possibly_stale' && renderBanner('warning',
        'This replica cannot confirm that its incidents and audit log are current.'),
      status && !status.has_quorum && renderBanner('warning',
        'Too few managers and enforcers are available. Changes apply, but are not confirmed.'),
      lastContext && !lastContext.hasAllLeases && renderBanner('warning',
        'An enforcer or its router does not answer. It may hold leases that are not shown.')),
    h(problem ? 'main.stale' : 'main', {}, lastContent),
  ];
}

// A refresh supersedes the earlier ones that are still waiting for the manager.
async function refresh() {
  if (!hasToken()) return signOut();
  const refreshNumber = ++refreshCount;
  clearTimeout(pollTimer);
  let problem = '';
  try {
    const [status, {leases, complete}] =
      await Promise.all([callApi('GET', 'status'), callApi('GET', 'leases')]);
    if (refreshNumber !== refreshCount) return;
    lastContext = {status, leases, hasAllLeases: complete, controls, refresh};
    const content = await loadPage(lastContext);
    if (refreshNumber !== refreshCount) return;
    lastContent = content;
  } catch (error) {
    if (refreshNumber !== refreshCount) return;
    if (error instanceof RefusalError && error.code === 'unauthorized') {
      return signOut('The token is not valid.');
    }
    problem = formatError(error);
  }
  pollTimer = setTimeout(refresh, POLL_INTERVAL_MS);
  patchChildren(root, renderPage(problem));
}

window.onhashchange = ({oldURL, newURL}) => {
  controls = {...DEFAULT_CONTROLS};
  // The audit log's filter is part of the location, and its form keeps the focus.
  if (![oldURL, newURL].every((url) => url.includes('#/audit'))) lastContent = null;
  patchChildren(root, renderPage(''));
  synchronizeAuditFilter(parseLocation().argument);
  refresh();
};
refresh();
