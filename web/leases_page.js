// The limits that this member hosts in its own network.
import {callApi} from './api.js';
import {
  describeEmptyList, matchesFilter, renderAction, renderCard, renderFilter, renderMember,
  renderNote, renderPageHeader, renderTable,
} from './components.js';
import {openDialog} from './dialog.js';
import {h} from './dom.js';
import {formatConstant, formatLink, MemberDirectory} from './format.js';
import {
  renderCountdown, renderDropCount, renderLeaseActions, renderLeaseEvidence, renderLeaseRate,
  renderLeaseState, submitRevocation,
} from './lease_controls.js';
import {renderSpoofingCard} from './reflection_cards.js';

/**
 * @param {PageContext} context
 * @param {Lease[]} leases
 * @param {MemberDirectory} members
 */
function renderLeases(context, leases, members) {
  const selected = leases.filter((lease) => matchesFilter(context, formatLink(lease),
    lease.match || '', members.getLabel(lease.requester_asn), lease.incident_id,
    formatConstant(lease.state)));
  return renderTable(selected, (lease) => lease.id, {
    'Requested by': (lease) => renderMember(members, lease.requester_asn),
    'Match': (lease) => [
      lease.match, renderNote(`${formatLink(lease)} ${lease.direction}`),
      renderNote(`incident ${lease.incident_id}`),
    ],
    'State': renderLeaseState,
    'Passes': renderLeaseRate,
    'Dropped': renderDropCount,
    'Expires in': renderCountdown,
    "Own probe's evidence": renderLeaseEvidence,
    '': (lease) => renderLeaseActions(context, lease),
  }, describeEmptyList(context, 'No leases.'));
}

/**
 * @param {PageContext} context
 * @returns {Promise<PageRenderer>}
 */
export async function loadLeasesPage(context) {
  const [ended, roster] =
    await Promise.all([callApi('GET', 'leases?state=ended'), callApi('GET', 'members')]);
  // That list scans the audit log, so it is read only after a recent lease on forged requests.
  const hasSpoofing = [...context.leases, ...ended.leases].some((lease) => lease.forgery_proven);
  const spoofingLinks = hasSpoofing ? (await callApi('GET', 'spoofing')).links : [];
  const members = new MemberDirectory(roster.members);
  const confirmRevocation = () => openDialog(context, {
    title: 'Revoke every limit in this network?',
    content: h('p', {}, 'Every rule is removed now, and its renewal is refused.'),
    submitLabel: 'Revoke every limit',
    submit: () => submitRevocation('leases'),
  });
  return () => [
    renderPageHeader('Leases',
      'Limits in this network. Each one expires by itself unless its requester renews it.',
      renderAction(context, 'destructive', 'Revoke all', confirmRevocation)),
    renderCard('Current', renderLeases(context, context.leases, members),
      renderFilter(context, 'Filter by member, link or state')),
    renderSpoofingCard(spoofingLinks),
    renderCard('Recently ended', renderLeases(context, ended.leases, members)),
  ];
}
