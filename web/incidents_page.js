// The list of this member's incidents, and the form that starts one.
import {callApi} from './api.js';
import {
  describeEmptyList, matchesFilter, renderAction, renderBadge, renderCard, renderFilter,
  renderFraction, renderNote, renderPageHeader, renderTable,
} from './components.js';
import {openDialog} from './dialog.js';
import {h} from './dom.js';
import {renderFilterError, renderFilterForm, renderOlderLink} from './filter_form.js';
import {
  formatCount, formatDeliveredRate, formatOfferedRate, formatPercentage, formatRate, formatTime,
} from './format.js';
import {readRateInput, renderRateInput} from './rate_input.js';
import {countUnlimitedEntries, listSources, sumLimitedShares} from './sources.js';

const HASH_PREFIX = '#/incidents/?';
const VECTORS = [
  'tcp_syn', 'tcp_syn_ack', 'tcp_ack', 'tcp_rst', 'udp', 'dns_response', 'fragment', 'icmp', 'any',
];

/** @param {{confirmed: boolean}} response To an alert. */
function describeConfirmation({confirmed}) {
  return confirmed ? '' : 'The incident is open, but not confirmed: too few nodes have stored ' +
    'the alert, so a failure can lose it.';
}

/**
 * An alert's tolerated rate would replace that of an open incident, so only a repeated alert has
 * it. An update would also replace the rates of the incidents that a new one covers.
 * @param {FormData} values
 */
async function submitAlert(values) {
  const rate = values.has('rate') ? readRateInput(values) : null;
  const filter = {destination: values.get('destination'), vector: values.get('vector') || null};
  const incident = await callApi('POST', 'incidents', filter);
  location.hash = `#/incidents/${incident.id}`;
  if (!incident.new && !incident.shared) {
    return `Incident ${incident.id} already covers this traffic. Its tolerated rate of ` +
      `${formatRate(incident.tolerated_pps)} is unchanged. ${describeConfirmation(incident)}`;
  }
  if (rate === null) return describeConfirmation(incident);
  return callApi('POST', 'incidents', {...filter, tolerated_pps: rate}).then(describeConfirmation,
    (error) => `The incident is open, but its tolerated rate is not confirmed: ${error.message}. ` +
      describeConfirmation(incident));
}

/** @param {PageContext} context */
function openAlertDialog(context) {
  const prefixes = (context.status ? context.status.prefixes : context.session.prefixes) || [];
  openDialog(context, {
    title: 'Start an incident',
    content: [
      h('label', {}, "Victim's address or prefix", h('input', {
        name: 'destination', required: true,
        placeholder: `within ${prefixes.slice(0, 2).join(', ')}`,
      })),
      h('label', {}, 'Vector', h('select', {name: 'vector'},
        h('option', {value: ''}, 'Infer from samples'),
        VECTORS.map((vector) => h('option', {}, vector)))),
      context.status !== null && renderRateInput('Tolerated rate', {placeholder: 'automatic'}),
    ],
    submitLabel: 'Trace and limit',
    submit: submitAlert,
  });
}

/** @param {IncidentSummary} incident */
function renderIncidentLink(incident) {
  return [
    h('a', {href: `#/incidents/${incident.id}`}, incident.match), renderNote(incident.id),
  ];
}

/** @param {IncidentSummary} incident */
function renderOpening(incident) {
  return [formatTime(incident.opened_unix_s), renderNote(`by ${incident.opened_by}`)];
}

/** @param {IncidentSummary} incident */
function renderWarnings(incident) {
  const {limits, undecided} = incident;
  const unreached = incident.unreached.filter((member) => member.reason !== 'pending');
  const unlimitedCount = incident.flooded ? countUnlimitedEntries(listSources(incident)) : 0;
  const harmfulCount = limits.filter((limit) => limit.harmful).length;
  const badges = [
    incident.shared === true && renderBadge('neutral', 'part of a wider incident'),
    unlimitedCount > 0 && renderBadge('critical', `${unlimitedCount} not limited`),
    harmfulCount > 0 && renderBadge('critical', formatCount(harmfulCount, 'harmful limit')),
    undecided.length > 0 && renderBadge('warning', `${undecided.length} undecided`),
    unreached.length > 0 && renderBadge('warning', `${unreached.length} unreached`),
  ];
  return badges.some(Boolean) ? h('div.badges', {}, badges) : '–';
}

/**
 * @param {PageContext} context
 * @param {IncidentSummary[]} incidents
 */
function renderOpenIncidents(context, incidents) {
  return renderTable(incidents, (incident) => incident.id, {
    'Traffic': renderIncidentLink,
    'Enters at': ({ingress}) => ingress.length === 0 ? '–' : [
      formatCount(ingress.length, 'link'),
      renderNote(`${formatPercentage(ingress[0].share)} at AS${ingress[0].asn}`),
    ],
    'Limited': (incident) => renderFraction(sumLimitedShares(incident, listSources(incident))),
    'Offered': formatOfferedRate,
    'Delivered': formatDeliveredRate,
    'Attention': renderWarnings,
    'Opened': renderOpening,
  }, describeEmptyList(context, 'No open incidents.'));
}

/**
 * @param {PageContext} context
 * @param {IncidentSummary[]} incidents
 * @param {boolean} isComplete False if there are further pages, which the filter does not search.
 */
function renderClosedIncidents(context, incidents, isComplete) {
  const emptyText = isComplete ? describeEmptyList(context, 'No closed incidents.') :
    'Nothing on this page matches the filter. The form above searches all pages.';
  return renderTable(incidents, (incident) => incident.id, {
    'Traffic': renderIncidentLink,
    'Peak': (incident) => formatRate(incident.peak_pps),
    'Opened': renderOpening,
    'Closed': (incident) =>
      [formatTime(Number(incident.closed_unix_s)), renderNote(`by ${incident.closed_by}`)],
  }, emptyText);
}

/**
 * @param {PageContext} context
 * @param {URLSearchParams} query
 * @param {{incidents: IncidentSummary[], next: string | null}} page
 */
function renderIncidentCards(context, query, {incidents, next}) {
  /** @param {string} state */
  const selectIncidents = (state) => incidents.filter((incident) =>
    incident.state === state && matchesFilter(context, incident.id, incident.match));
  return [
    !query.has('before') && renderCard('Open',
      renderOpenIncidents(context, selectIncidents('open')),
      renderFilter(context, 'Filter by destination or vector')),
    renderCard(String(query) ? 'Closed' : 'Recently closed', [
      renderClosedIncidents(context, selectIncidents('closed'), next === null),
      renderOlderLink(HASH_PREFIX, query, next),
    ]),
  ];
}

/**
 * @param {PageContext} context
 * @param {string} queryText The query of GET /v1/incidents.
 * @returns {Promise<PageRenderer>}
 */
export async function loadIncidentsPage(context, queryText) {
  const query = new URLSearchParams(queryText);
  const {prefixes} = context.session;
  const renderCards = await callApi('GET', `incidents?${query}`).then(
    (page) => () => renderIncidentCards(context, query, page),
    (error) => {
      const content = renderFilterError(error);
      return () => content;
    });
  return () => [
    renderPageHeader('Incidents',
      `Floods toward ${prefixes ? prefixes.join(', ') : "this member's prefixes"}.`,
      renderAction(context, 'primary', 'Start incident', () => openAlertDialog(context))),
    renderFilterForm(HASH_PREFIX, query, ['destination', 'since', 'until']),
    renderCards(),
  ];
}
