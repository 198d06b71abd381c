// A router-wide data plane cannot match a link, but it may address a rule to some of its routers or
// interfaces. The links of such a scope share their rules.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "common/identifiers.h"

namespace bifrost {

struct RuleScope {
  LinkId name;                  // Takes the place of the link in a rule's match.
  bool has_directions = false;  // Otherwise a rule applies to every packet that a router receives.
  bool is_redirect = false;  // The only link leads to a scrubber, and a rule sends packets there.
};

// By link. The links without an entry form one scope, whose name is empty.
using RuleScopes = std::map<LinkId, RuleScope>;
using LinkGroups = std::vector<std::set<LinkId>>;

// Returns the links of each scope that has an entry.
LinkGroups list_scope_links(const RuleScopes& scopes);

// Returns the part of `links` in each of `scopes`, and then the remaining ones.
LinkGroups partition_links(std::set<LinkId> links, const LinkGroups& scopes);

}  // namespace bifrost
