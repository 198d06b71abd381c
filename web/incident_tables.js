// An incident's entries with their verdicts and overrides, and its limits with their effect.
import {
  describeEmptyList, renderBadge, renderCard, renderFraction, renderMember, renderMemberAction,
  renderNote, renderTable,
} from './components.js';
import {openDialog} from './dialog.js';
import {h} from './dom.js';
import {
  formatBitRate, formatEvidence, formatLink, formatOfferedRate, formatOverride, formatPercentage,
  formatRate,
} from './format.js';
import {makeChangeSender, makeOverrideReader} from './incident_changes.js';
import {
  formatRuleRate, renderCountdown, renderDropCount, renderLeaseActions, renderLeaseEvidence,
  renderLeaseRate, renderLeaseState,
} from './lease_controls.js';
import {readRateInput, renderRateInput} from './rate_input.js';
import {describeSourceState, getLinkKey} from './sources.js';

/** @typedef {import('./format.js').MemberDirectory} MemberDirectory */

/** @type {Record<string, Severity>} */
const VERDICT_SEVERITIES = {flood: 'critical', undecided: 'warning', legitimate: 'good'};

const OVERRIDE_MODES = {
  ordered: 'Order: limit while its traffic exceeds the rate',
  pinned: 'Pin: limit until the incident is closed',
  lifted: 'Lift: do not limit',
  automatic: 'Automatic: follow the verdict',
};

/**
 * @param {PageContext} context
 * @param {Incident} incident
 * @param {{entry: Entry | Override, override?: Override}} source
 */
export function openOverrideDialog(context, incident, {entry, override}) {
  const {asn, link, direction} = entry;
  const sendChange = makeChangeSender(incident, makeOverrideReader(entry));
  const bitRate = override && override.rate_bps;
  openDialog(context, {
    title: `Override the decision on ${link} of AS${asn}`,
    content: [
      h('fieldset', {}, Object.entries(OVERRIDE_MODES).map(([value, label]) => h('label', {},
        h('input', {
          type: 'radio', name: 'mode', value, required: true,
          checked: override !== undefined && override.mode === value,
        }), label))),
      renderRateInput('Rate to order or pin',
        {placeholder: 'computed', value: override && override.rate_pps || ''}),
      bitRate !== undefined && h('fieldset', {}, h('label', {},
        h('input', {type: 'checkbox', name: 'keep_bit_rate', checked: true}),
        `Keep the limit of ${formatBitRate(bitRate)}`)),
      renderNote("The link's member still checks the evidence and applies its own policy."),
    ],
    submitLabel: 'Apply',
    submit: async (values) => {
      const mode = values.get('mode');
      const rates = (mode === 'ordered' || mode === 'pinned') &&
        {rate_pps: readRateInput(values), rate_bps: values.has('keep_bit_rate') ? bitRate : null};
      await sendChange('POST', '/overrides', {asn, link, direction, mode, ...rates});
    },
  });
}

/** @param {Source} source */
function renderVerdict({entry}) {
  if (!entry.verdict) return renderNote('Not in the current trace.');
  return [
    renderBadge(VERDICT_SEVERITIES[entry.verdict] || 'neutral', entry.verdict),
    renderNote(entry.explanation),
  ];
}

/**
 * @param {PageContext} context
 * @param {Incident} incident
 * @param {Source[]} sources
 * @param {MemberDirectory} members
 */
export function renderEntriesCard(context, incident, sources, members) {
  const isOpen = incident.state === 'open';
  return renderCard('Entries', renderTable(sources, ({entry}) => getLinkKey(entry), {
    'Member': ({entry}) => renderMember(members, entry.asn),
    'Link': ({kind, entry}) => [formatLink(entry), renderNote(`${entry.direction}, ${kind}`)],
    'Share': ({entry}) => renderFraction(entry.share),
    [isOpen ? 'Offered' : 'Offered at close']: ({entry}) => [
      formatOfferedRate(entry),
      entry.ceiling_pps !== null && renderNote(`ceiling ${formatRate(entry.ceiling_pps)}`),
    ],
    'Trace evidence': ({entry}) => formatEvidence(entry),
    'Verdict': renderVerdict,
    'State': (source) => {
      const {severity, text} = describeSourceState(source);
      return [
        renderBadge(severity, text),
        source.override !== undefined && renderNote(formatOverride(source.override)),
      ];
    },
    '': (source) => isOpen && renderMemberAction(context, 'secondary', 'Override',
      () => openOverrideDialog(context, incident, source)),
  }, describeEmptyList(context, 'No entries.')));
}

/**
 * @param {PageContext} context
 * @param {Incident} incident
 * @param {Proposal} proposal
 */
function openOrderDialog(context, incident, proposal) {
  const {asn, link, direction} = proposal;
  const sendChange = makeChangeSender(incident, makeOverrideReader(proposal));
  openDialog(context, {
    title: `Order the proposed rules on ${link} of AS${asn}?`,
    content: renderNote("The link's member still checks the evidence and applies its own policy."),
    submitLabel: 'Order',
    submit: () => sendChange('POST', '/overrides', {asn, link, direction, mode: 'ordered'}),
  });
}

/**
 * @param {PageContext} context
 * @param {Incident} incident
 * @param {MemberDirectory} members
 */
export function renderProposalsCard(context, incident, members) {
  return incident.proposals.length > 0 && renderCard('Proposed rules',
    renderTable(incident.proposals, (proposal) => `${getLinkKey(proposal)} ${proposal.match}`, {
      'Member': ({asn, link, direction}) =>
        [h('b', {}, members.getLabel(asn)), renderNote(`${link} ${direction}`)],
      'Match': (proposal) =>
        [proposal.match, renderNote(`${formatRate(proposal.matched_pps)} match`)],
      'Would pass': (proposal) => formatRuleRate(proposal),
      'Legitimate loss': (proposal) => formatPercentage(proposal.legitimate_loss_fraction),
      'Not ordered because': (proposal) => proposal.explanation,
      '': (proposal) => proposal.command !== null &&
        renderMemberAction(context, 'secondary', 'Order',
          () => openOrderDialog(context, incident, proposal)),
    }, ''));
}

/** @param {Limit} limit */
function renderLoss({legitimate_loss_fraction: loss, harmful}) {
  if (loss === null) return 'unknown';
  return harmful ? renderBadge('critical', formatPercentage(loss)) : formatPercentage(loss);
}

/**
 * @param {PageContext} context
 * @param {Incident} incident
 * @param {Limit[]} limits
 * @param {MemberDirectory} members
 */
export function renderLimitsCard(context, incident, limits, members) {
  return renderCard('Limits', renderTable(limits, (limit) => `${limit.asn} ${limit.id}`, {
    'Member': (limit) => [
      h('b', {}, members.getLabel(limit.asn)),
      renderNote(`${formatLink(limit)} ${limit.direction}`),
    ],
    'Match': (limit) => [
      limit.match,
      limit.matched_pps !== null && incident.state === 'open' &&
        renderNote(`${formatRate(limit.matched_pps)} match`),
    ],
    'State': renderLeaseState,
    'Passes': renderLeaseRate,
    'Dropped': renderDropCount,
    'Legitimate loss': renderLoss,
    'Expires in': renderCountdown,
    "Member's own check": renderLeaseEvidence,
    '': (limit) => limit.asn === incident.asn && incident.state === 'open' &&
      context.status !== null && renderLeaseActions(context, limit),
  }, describeEmptyList(context, 'No limits.')));
}
