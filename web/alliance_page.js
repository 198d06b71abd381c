// Every member's roster version and release, and this member's prefixes.
import {callApi} from './api.js';
import {renderBadge, renderCard, renderNote, renderPageHeader, renderTable} from './components.js';
import {h} from './dom.js';
import {formatConstant, formatCount} from './format.js';

// The manager asks every member, so this page polls less often than the others.
const MAX_AGE_MS = 15000;
const MAX_PREFIX_COUNT = 200;

/** @type {{time: number, value: Promise<[RosterStatus, PrefixList, PrefixList]>} | null} */
let cache = null;

/** @param {'valid' | 'invalid'} state */
function loadPrefixes(state) {
  return callApi('GET', `prefixes?state=${state}&limit=${MAX_PREFIX_COUNT}`);
}

/** @param {RosterStatus} roster */
function renderMembers(roster) {
  /** @param {RosterStatus['members'][0]} member */
  const renderVersion = ({roster_version: version, unreached_reason: reason = 'unknown'}) => {
    if (version === null) return renderBadge('critical', `unreached: ${formatConstant(reason)}`);
    return version < roster.newest_version ?
      renderBadge('warning', `${version}, behind`) : String(version);
  };
  return renderTable(roster.members, ({asn}) => String(asn), {
    'Member': ({asn, name, contact}) => [h('b', {}, `AS${asn} ${name}`), renderNote(contact)],
    'Roster': renderVersion,
    'Release': (member) => (member.roster_version === null ? '–' : member.release || '3ceab89'),
  }, 'No members.');
}

/** @param {PrefixList[]} lists */
function renderPrefixes(lists) {
  const {valid_count: validCount, invalid_count: invalidCount} = lists[0];
  return [
    renderTable(lists.flatMap((list) => list.prefixes), ({prefix}) => prefix, {
      'Prefix': ({prefix}) => h('b', {}, prefix),
      'Validated by': ({validated_by: basis}) =>
        (basis === null ? renderBadge('critical', 'not valid') : formatConstant(basis)),
      'Sources': ({sources}) => sources.join(', '),
    }, 'This member has no prefixes.'),
    lists.some((list) => list.next !== null) && renderNote(
      `${validCount} are valid and ${invalidCount} are not. "bifrost prefix list" shows all.`),
  ];
}

/** @returns {Promise<Content>} */
export async function loadAlliancePage() {
  if (cache === null || Date.now() - cache.time > MAX_AGE_MS) {
    const value =
      Promise.all([callApi('GET', 'roster'), loadPrefixes('invalid'), loadPrefixes('valid')]);
    cache = {time: Date.now(), value};
  }
  const [roster, ...prefixLists] = await cache.value.catch((error) => {
    cache = null;
    throw error;
  });
  return [
    renderPageHeader('Alliance',
      `Roster version ${roster.version} with ${formatCount(roster.members.length, 'member')}. ` +
      `A newer one ${roster.auto_install ? 'installs itself' : 'waits for an operator'}.`),
    renderCard('Members', renderMembers(roster)),
    renderCard('Own prefixes', renderPrefixes(prefixLists)),
  ];
}
