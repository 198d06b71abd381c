#include <cstdlib>
#include <fstream>

#include "store/event_archive.h"
#include "tests/support/temporary_directory.h"

// The input is an archive file that should hold two events.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace bifrost;
  static const TemporaryDirectory directory;
  std::ofstream(directory.get_path() / "0000000000000001-1-2.zst")
      .write(reinterpret_cast<const char*>(data), size);
  EventArchive archive(directory.get_path());
  for (const ScanDirection direction : {ScanDirection::kForward, ScanDirection::kBackward}) {
    ArchiveCursor cursor(archive, {{.writer_id = 1, .first_sequence = 1, .last_sequence = 2}},
                         direction);
    if (!cursor.read_next(std::nullopt)) return 0;
    if (!cursor.read_next(std::nullopt).value()) std::abort();
    if (cursor.read_next(std::nullopt).value()) std::abort();
  }
  return 0;
}
