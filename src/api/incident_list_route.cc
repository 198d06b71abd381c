#include <ranges>

#include "api/list_filter.h"
#include "api/resources.h"
#include "api/route_state.h"
#include "common/text.h"
#include "manager/manager.h"

namespace bifrost {
namespace {

// Closed incidents are listed by decreasing key. The parts of an incident share its close.
using ClosedIncidentKey = std::pair<uint64_t, std::string>;

ClosedIncidentKey get_closed_key(const IncidentRecord& primary, const IncidentRecord& root) {
  return {primary.closure->version.time_us, root.id};
}

Result<std::optional<ClosedIncidentKey>> read_incident_cursor(const QueryParameters& query) {
  if (!query.contains("before")) return std::nullopt;
  const std::string& text = query.at("before");
  const size_t separator = text.find('-');
  const auto time_us = parse_unsigned(text.substr(0, separator), UINT64_MAX);
  if (separator == std::string::npos || !time_us) {
    return make_input_error("before is {}; expected the \"next\" field of an earlier response",
                            quote_text(text));
  }
  return ClosedIncidentKey{*time_us, text.substr(separator + 1)};
}

class IncidentSelector {
 public:
  IncidentSelector(const IncidentCatalog& catalog, const AccessScope* scope, ListFilter filter)
      : catalog_(catalog), scope_(scope), filter_(filter) {}

  // Newest first.
  std::vector<const IncidentRecord*> select_open_roots() const {
    std::vector<const IncidentRecord*> roots;
    for (const IncidentRecord* primary : catalog_.get_open_primaries())
      std::ranges::copy(select_roots(*primary), std::back_inserter(roots));
    std::ranges::stable_sort(roots, std::greater<>{}, &IncidentRecord::opened_at);
    return roots;
  }

  // Returns the first `max_count` after `cursor`.
  auto select_closed_roots(const std::optional<ClosedIncidentKey>& cursor, size_t max_count) const {
    std::map<ClosedIncidentKey, const IncidentRecord*, std::greater<>> roots;
    for (const IncidentRecord* primary : catalog_.view_closed_primaries()) {
      const uint64_t time_us = primary->closure->version.time_us;
      if (cursor && time_us > cursor->first) continue;
      if (roots.size() >= max_count && time_us < roots.rbegin()->first.first) break;
      for (const IncidentRecord* root : select_roots(*primary)) {
        if (ClosedIncidentKey key = get_closed_key(*primary, *root); !cursor || key < *cursor)
          roots.emplace(std::move(key), root);
      }
    }
    while (roots.size() > max_count) roots.erase(std::prev(roots.end()));
    return roots;
  }

  std::vector<const IncidentRecord*> select_roots(const IncidentRecord& primary) const {
    const WallTime close_time = primary.closure ? primary.closure->value.time : WallTime::max();
    const bool has_one_record = primary.closure && primary.closed_merged_ids.empty();
    if ((has_one_record && primary.opened_at >= filter_.end_time) ||
        !filter_.selects_destination(primary.filter.destination) ||
        close_time < filter_.start_time) {
      return {};
    }
    std::vector<const IncidentRecord*> roots = list_roots(catalog_, primary, scope_);
    std::erase_if(roots, [&](const IncidentRecord* root) {
      // A merged record may have been opened before its root.
      const auto is_in_time = [&](const IncidentRecord* record) {
        return filter_.selects_interval(record->opened_at, close_time);
      };
      return !filter_.selects_destination(root->filter.destination) ||
             (!is_in_time(root) &&
              std::ranges::none_of(list_root_records(catalog_, *root), is_in_time));
    });
    return roots;
  }

 private:
  const IncidentCatalog& catalog_;
  const AccessScope* scope_;
  ListFilter filter_;
};

Result<> list_incidents(Manager& manager, const ApiCall& call) {
  BIFROST_ASSIGN(const auto state, call.get_choice("state", {"all", "open", "closed"}));
  BIFROST_ASSIGN(const auto filter, read_list_filter(call.query, manager.get_loop().wall_now()));
  BIFROST_ASSIGN(const auto cursor, read_incident_cursor(call.query));
  BIFROST_ASSIGN(const size_t page_size, read_page_size(call.query, kMaxListedClosedIncidents));
  const IncidentCatalog& catalog = manager.get_incidents().get_catalog();
  const IncidentSelector selector(catalog, call.token.scope.get(), filter);
  IncidentReader reader(manager, call.token, false);
  std::vector<std::shared_ptr<IncidentSummary>> summaries;
  bool awaits_findings = false;
  const auto add_summary = [&](const IncidentRecord* root) {
    awaits_findings |= manager.get_incidents().awaits_findings(*root);
    auto summary =
        call.state->summaries.get_summary(catalog, *root, call.token.scope != nullptr, reader);
    if (state != (summary->is_open() ? "closed" : "open")) summaries.push_back(std::move(summary));
  };
  if (state != "closed" && !cursor)
    std::ranges::for_each(selector.select_open_roots(), add_summary);
  Json next;
  if (state == "open") {
    // An incident is shown as open until this replica has stored its close.
    for (const IncidentRecord* primary : catalog.get_closed_primaries(kMaxListedClosedIncidents)) {
      if (manager.get_incidents().is_closing(*primary))
        std::ranges::for_each(selector.select_roots(*primary), add_summary);
    }
  } else {
    auto roots = selector.select_closed_roots(cursor, page_size + 1);
    if (roots.size() > page_size) {
      roots.erase(std::prev(roots.end()));
      next = fmt::format("{}-{}", roots.rbegin()->first.first, roots.rbegin()->first.second);
    }
    std::ranges::for_each(roots | std::views::values, add_summary);
  }
  call.reply.send([summaries = std::move(summaries), next,
                   history = get_shown_history(manager.get_log().get_state(), awaits_findings)] {
    const auto texts = summaries | std::views::transform(&IncidentSummary::get_json_text);
    return HttpResponse{200, fmt::format(R"({{"history":"{}","incidents":[{}],"next":{}}})"
                                         "\n",
                                         to_string(history), fmt::join(texts, ","), next.dump())};
  });
  return {};
}

}  // namespace

void add_incident_list_route(std::vector<Route>& routes) {
  routes.push_back({.method = "GET",
                    .path = "/v1/incidents",
                    .handle = list_incidents,
                    .access = Access::kReadOnly,
                    .query_names = {"before", "destination", "limit", "since", "state", "until"},
                    .needs_history = true,
                    .scoped_access = ScopedAccess::kByHandler});
}

}  // namespace bifrost
