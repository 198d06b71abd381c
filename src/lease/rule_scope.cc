#include "lease/rule_scope.h"

namespace bifrost {

LinkGroups list_scope_links(const RuleScopes& scopes) {
  std::map<LinkId, std::set<LinkId>> links_by_name;
  for (const auto& [link, scope] : scopes) links_by_name[scope.name].insert(link);
  LinkGroups groups;
  for (auto& [name, links] : links_by_name) groups.push_back(std::move(links));
  return groups;
}

LinkGroups partition_links(std::set<LinkId> links, const LinkGroups& scopes) {
  LinkGroups groups;
  for (const std::set<LinkId>& scope : scopes) {
    std::set<LinkId>& group = groups.emplace_back();
    for (const LinkId& link : scope) group.insert(links.extract(link));
  }
  groups.push_back(std::move(links));
  return groups;
}

}  // namespace bifrost
