// The forged requests of a reflection: at the victim, and on this member's own links.
import {
  renderBadge, renderCard, renderMember, renderMemberAction, renderNote, renderReportButton,
  renderTable,
} from './components.js';
import {openDialog} from './dialog.js';
import {h} from './dom.js';
import {
  formatConstant, formatCount, formatEvidence, formatLink, formatRate, formatTime,
} from './format.js';
import {makeChangeSender, makeOverrideReader} from './incident_changes.js';
import {renderDropCount, renderLeaseState} from './lease_controls.js';

/** @typedef {import('./format.js').MemberDirectory} MemberDirectory */

/** @type {Record<string, string>} */
const ORIGIN_TEXTS = {
  customer: "from the member's customer",
  outside: 'from outside the alliance',
  unprobed: 'from an unprobed link of the member',
  boundary: 'nothing is known further upstream',
};

/** @type {Record<string, Severity>} */
const STATE_SEVERITIES = {limited: 'good', unlimited: 'critical', proposed: 'warning'};

/**
 * @param {PageContext} context
 * @param {Incident} incident
 * @param {RequestEntry} entry
 */
function renderRequestAction(context, incident, entry) {
  const {asn, link, direction, state} = entry;
  if (state === 'ended' || entry.origin === 'boundary' || incident.mode === 'observe') return false;
  const [label, mode] = state === 'proposed' ? ['Order', 'ordered'] :
    state === 'lifted' ? ['Reset', 'automatic'] : ['Lift', 'lifted'];
  const sendChange = makeChangeSender(incident, makeOverrideReader(entry));
  return renderMemberAction(context, 'secondary', label, () => openDialog(context, {
    title: `${label} the limit on the requests at ${link} of AS${asn}?`,
    content: [
      h('p', {}, entry.match),
      entry.risk !== null && renderNote(`${entry.explanation} The rule drops what it matches.`),
    ],
    submitLabel: label,
    submit: () => sendChange('POST', '/overrides', {asn, link, direction, mode, requests: true}),
  }));
}

/**
 * @param {PageContext} context
 * @param {Incident} incident
 * @param {Reflection} reflection
 * @param {MemberDirectory} members
 */
export function renderReflectionCard(context, incident, reflection, members) {
  const {service, port, entries, unreached} = reflection;
  return renderCard(`Requests to ${service ? `${service} reflectors` : `port ${port}`}`, [
    renderNote(`Requests from ${reflection.source} to port ${port} cause the replies of at least ` +
      `${formatCount(reflection.reflector_count, 'reflector')}. ${reflection.explanation}`),
    renderTable(entries, ({asn, link, direction, match}) => [asn, link, direction, match].join(), {
      'Member': (entry) => renderMember(members, entry.asn),
      'Link': (entry) => [formatLink(entry), renderNote(ORIGIN_TEXTS[entry.origin])],
      'Match': (entry) => [entry.match, renderNote(`peak ${formatRate(entry.peak_pps)}`)],
      'Trace evidence': (entry) => formatEvidence(entry),
      'Forgery': (entry) => [
        renderBadge(entry.forgery_proven ? 'critical' : 'warning',
          entry.forgery_proven ? 'proven' : 'not proven'),
        renderNote(entry.explanation),
      ],
      'State': ({state, limit}) => state === 'unlimited' && limit ?
        renderLeaseState(limit) : renderBadge(STATE_SEVERITIES[state] || 'neutral', state),
      'Dropped': ({limit}) => limit ? renderDropCount(limit) : '–',
      '': (entry) => renderRequestAction(context, incident, entry),
    }, 'No entry.'),
    unreached.length > 0 && renderNote('Not fully searched: ' + unreached.map((member) =>
      `${members.getLabel(member.asn)} (${formatConstant(member.reason)})`).join(', ')),
  ]);
}

/** @param {SpoofingLink[]} links */
export function renderSpoofingCard(links) {
  return links.length > 0 && renderCard('Links with proven spoofing',
    renderTable(links, ({link, direction}) => `${link} ${direction}`, {
      'Link': (link) => [formatLink(link), ' ', link.active && renderBadge('critical', 'active')],
      'Forged sources': (link) => link.sources.join(', '),
      'Ports': (link) => link.ports.join(', '),
      'Incidents': (link) => `${link.incident_count}`,
      'Last': (link) => formatTime(link.last_unix_s),
      'Dropped': (link) => formatCount(link.dropped_packet_count, 'packet'),
      '': (link) => renderReportButton(`leases/${link.lease_id}/report`, `abuse-${link.link}.md`),
    }, ''));
}
