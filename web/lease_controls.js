// A lease's state, countdown and decisions, on the incident page and the leases page.
import {callApi} from './api.js';
import {renderAction, renderBadge, renderNote, renderReportButton} from './components.js';
import {openDialog} from './dialog.js';
import {h} from './dom.js';
import {formatBitRate, formatConstant, formatCount, formatEvidence, formatRate} from './format.js';

const DEFAULT_LIFETIME_S = 60;
const APPROVAL_TIMEOUT_MS = 5000;
const APPROVAL_POLL_INTERVAL_MS = 250;
const ENDED_STATES = ['refused', 'revoked', 'withdrawn', 'expired'];

/** @param {Lease} lease */
export function isInForce(lease) {
  return lease.state === 'active' || lease.state === 'announced';
}

/**
 * @param {Lease} lease
 * @returns {Severity}
 */
export function getLeaseSeverity(lease) {
  if (isInForce(lease)) return 'good';
  if (lease.state === 'refused' || lease.state === 'revoked') return 'critical';
  return ENDED_STATES.includes(lease.state) ? 'neutral' : 'warning';
}

/** @param {Lease} lease */
export function renderLeaseState(lease) {
  const notes = [
    lease.refusal && formatConstant(lease.refusal),
    lease.detail,
    lease.placement === 'fallback' && 'fallback',
    lease.other_affected_links && `also on ${lease.other_affected_links.join(', ')}`,
  ].filter(Boolean);
  return h('div', {}, renderBadge(getLeaseSeverity(lease), formatConstant(lease.state)),
    renderNote(notes.join('; ')));
}

/** @param {{placement?: string, rate_pps: number}} rule */
export function formatRuleRate({placement, rate_pps: pps}) {
  return placement === 'redirect' ? 'everything to the scrubber' : formatRate(pps);
}

/** @param {Lease} lease */
export function renderLeaseRate(lease) {
  const classes = lease.classes || {verified_pps: 0, retransmitted_pps: 0};
  return [
    formatRuleRate(lease),
    lease.rate_bps !== undefined && renderNote(`at most ${formatBitRate(lease.rate_bps)}`),
    classes.verified_pps > 0 && renderNote(`+ ${formatRate(classes.verified_pps)} verified`),
    classes.retransmitted_pps > 0 &&
      renderNote(`+ ${formatRate(classes.retransmitted_pps)} retransmitted`),
  ];
}

/** @param {Lease} lease */
export function renderDropCount(lease) {
  if (lease.placement === 'redirect') return '–';
  const {dropped_packet_count: count, would_drop_packet_count: dryRunCount} = lease;
  if (dryRunCount !== undefined) return `would drop ${formatCount(dryRunCount, 'packet')}`;
  return count === undefined ? 'unknown' : formatCount(count, 'packet');
}

/** @param {Lease} lease */
export function renderLeaseEvidence(lease) {
  if (lease.placement === 'redirect') return h('div', {}, 'none needed');
  return h('div', {}, formatEvidence(lease),
    lease.required_match_count > 0 && renderNote(`${lease.required_match_count} required`));
}

/** @param {Lease} lease */
export function renderCountdown(lease) {
  if (lease.expires_in_s <= 0) return h('div', {}, '–');
  return h('div.fraction', {role: 'timer'},
    h('progress', {value: lease.expires_in_s, max: DEFAULT_LIFETIME_S}),
    `${Math.ceil(lease.expires_in_s)} s`);
}

/**
 * Resolves to a notice if the revocation has not taken effect yet.
 * @param {string} path
 */
export async function submitRevocation(path) {
  const {applied} = await callApi('DELETE', path);
  return applied ? '' : 'The decision is stored, but the data plane has not confirmed it yet.';
}

/**
 * Resolves to a notice unless the rule is seen in force. The manager refuses the approval if the
 * lease is no longer in the state that the operator saw.
 * @param {Lease} lease
 */
async function submitApproval(lease) {
  const condition = `expected_state=${lease.state}&revocation_id=${lease.revocation_id || 0}`;
  /** @type {{leases: Lease[]}} */
  let {leases} = await callApi('POST', `leases/${lease.id}/approval?${condition}`);
  const deadline = Date.now() + APPROVAL_TIMEOUT_MS;
  // After a revocation, the requester may order the limit again with another match.
  while (!leases.some((other) => isInForce(other) && other.incident_id === lease.incident_id &&
      other.link === lease.link && other.direction === lease.direction)) {
    if (Date.now() > deadline) {
      return 'The approval is stored, but no rule is in force yet. That needs a current order ' +
        `from AS${lease.requester_asn} and a working data plane.`;
    }
    await new Promise((resolve) => setTimeout(resolve, APPROVAL_POLL_INTERVAL_MS));
    ({leases} = await callApi('GET', 'leases').catch(() => ({leases: []})));
  }
  return '';
}

/**
 * @param {PageContext} context
 * @param {Lease} lease
 */
export function renderLeaseActions(context, lease) {
  const isRedirect = lease.placement === 'redirect';
  const noun = isRedirect ? 'redirect' : 'limit';
  const subject = [
    h('p', {}, `${lease.match} on link ${lease.link} (${lease.direction}), for incident ` +
      `${lease.incident_id} of AS${lease.requester_asn}.`),
    lease.other_affected_links !== undefined &&
      h('p', {}, `The router also applies it on ${lease.other_affected_links.join(', ')}.`),
    h('div', {}, isRedirect ? 'It sends ' : 'It passes ', renderLeaseRate(lease)),
  ];
  const confirmApproval = () => openDialog(context, {
    title: `${lease.state === 'revoked' ? 'Lift the revocation of' : 'Approve'} this ${noun}?`,
    content: [subject, !isRedirect && renderNote('The requester can change the rates later.')],
    submitLabel: `Approve ${noun}`,
    submit: () => submitApproval(lease),
  });
  const confirmRevocation = () => openDialog(context, {
    title: `Revoke this ${noun}?`,
    content: [subject, renderNote('The rule is removed now, and its renewal is refused.')],
    submitLabel: `Revoke ${noun}`,
    submit: () => submitRevocation(`leases/${lease.id}`),
  });
  return h('div.actions', {},
    (lease.state === 'awaiting_approval' || lease.revocation_id !== undefined) &&
      renderAction(context, 'primary', 'Approve', confirmApproval),
    !ENDED_STATES.includes(lease.state) &&
      renderAction(context, 'destructive', 'Revoke', confirmRevocation),
    !isRedirect &&
      renderReportButton(`leases/${lease.id}/report`, `abuse-report-${lease.incident_id}.md`));
}
