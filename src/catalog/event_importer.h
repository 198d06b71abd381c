// Earlier releases stored incidents only as events. The importer writes the registers that such an
// event stands for, whether it comes from the disk or from a replica that is not upgraded yet. An
// event of this release carries its registers, for a replica that stored it before its upgrade.
#pragma once

#include <map>

#include "catalog/incident_catalog.h"

namespace bifrost {

// The version of the registers that an earlier release's `event` stands for.
Version get_import_version(const wire::Event& event);

class EventImporter {
 public:
  // `catalog` must see the changes of `registers`. Both must outlive the importer.
  EventImporter(RegisterStore& registers, const IncidentCatalog& catalog)
      : registers_(registers), catalog_(catalog) {}

  // Idempotent.
  void import_event(const wire::Event& event);

 private:
  void import_opening(wire::Event event, Version version);
  void import_close(wire::Event event, Version version, const IncidentRecord& primary);
  void delete_ended_silences(const wire::IncidentEvent& change, Version version);
  void merge_writes(const wire::Event& event, Version version);
  void merge_absent_writes(std::vector<RegisterWrite> writes, Version version);

  RegisterStore& registers_;
  const IncidentCatalog& catalog_;
  // Changes that have overtaken the opening of their record, by its id.
  std::multimap<std::string, wire::Event> early_events_;
};

}  // namespace bifrost
