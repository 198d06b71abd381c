#include "capture/capture_file.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  (void)bifrost::read_capture_file({data, size}, [](const bifrost::CapturedPacket&) {});
  return 0;
}
