// The audit log, one page at a time. The manager applies the filter to the whole log.
import {callApi} from './api.js';
import {renderCard, renderNote, renderPageHeader, renderTable} from './components.js';
import {h} from './dom.js';
import {renderFilterError, renderFilterForm, renderOlderLink} from './filter_form.js';
import {
  formatConstant, formatEvidence, formatOverride, formatRate, formatTime,
} from './format.js';
import {formatRuleRate} from './lease_controls.js';

const HASH_PREFIX = '#/audit/';
const ACTIONS = [
  'incident_opened', 'alert_repeated', 'incident_closed', 'detector_silenced', 'tolerated_rate_set',
  'link_override_set',
  'lease_requested', 'lease_accepted', 'lease_refused', 'lease_approved', 'lease_revoked',
  'lease_revoked_all', 'lease_ended', 'lease_incident_closed', 'note_added', 'policy_changed',
  'access_changed', 'sessions_ended', 'roster_changed', 'keys_changed', 'prefixes_changed',
];

/**
 * @param {Lease} lease
 * @param {string} action An approval records the state that the operator saw.
 */
function renderAuditedLease(lease, action) {
  const subject = `AS${lease.requester_asn}, incident ${lease.incident_id}`;
  if (lease.match === null) return h('div', {}, subject);
  return h('div', {},
    `${lease.match} on ${lease.link}, ${formatRuleRate(lease)}: ` +
      `${action === 'lease_approved' ? 'approved while ' : ''}${formatConstant(lease.state)}`,
    renderNote([subject, lease.placement !== 'redirect' && formatEvidence(lease), lease.detail]
      .filter(Boolean).join('; ')));
}

/** @param {AuditRecord} record */
function renderDetail(record) {
  if (record.leases) return record.leases.map((lease) => renderAuditedLease(lease, record.action));
  if (record.changes) {
    return record.changes.map(({name, old_value: oldValue, new_value: newValue}) =>
      h('div', {}, h('b', {}, name), `: ${oldValue || '(none)'} → ${newValue || '(none)'}`));
  }
  const {override} = record;
  const facts = [
    record.match || record.vector || record.text,
    record.tolerated_pps !== undefined && `${formatRate(record.tolerated_pps)} tolerated`,
    record.tolerated_automatic === true && 'automatic',
    record.peak_pps !== undefined && `peak ${formatRate(record.peak_pps)}`,
    override && `${override.link} of AS${override.asn}: ${formatOverride(override)}`,
  ];
  const id = record.incident_id || '';
  return [facts.filter(Boolean).join(', '), renderNote(h('a', {href: `#/incidents/${id}`}, id))];
}

/** @param {URLSearchParams} query */
function renderAuditFilter(query) {
  return renderFilterForm(HASH_PREFIX, query,
    ['actor', 'incident', 'destination', 'since', 'until'],
    h('select', {name: 'action', 'aria-label': 'Action'},
      h('option', {value: ''}, 'Any action'),
      ACTIONS.map((value) => h('option', {value, selected: value === query.get('action')},
        formatConstant(value)))));
}

/** @param {URLSearchParams} query */
async function loadRecords(query) {
  /** @type {{records: AuditRecord[], next: string | null}} */
  const page = await callApi('GET', `audit?${query}`);
  return [
    renderTable(page.records, (record) => JSON.stringify(record), {
      'Time': (record) => formatTime(record.unix_s),
      'Actor': (record) => record.actor,
      'Action': (record) => h('b', {}, formatConstant(record.action)),
      'Detail': renderDetail,
    }, String(query) ? 'Nothing matches the filter.' : 'No records.'),
    renderOlderLink(HASH_PREFIX, query, page.next),
  ];
}

/**
 * @param {string} queryText The query of GET /v1/audit.
 * @returns {Promise<Content>}
 */
export async function loadAuditPage(queryText) {
  const query = new URLSearchParams(queryText);
  const records = await loadRecords(query).catch(renderFilterError);
  return [
    renderPageHeader('Audit log', 'Who asked for what, on which evidence. Newest first.'),
    renderCard('Records', records, renderAuditFilter(query)),
  ];
}
