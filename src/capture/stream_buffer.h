// The kernel buffers only milliseconds of a fast stream, and then blocks its sender. Receiving
// takes a quarter of the time of recording, so a reader that is behind moves its sockets' bytes
// here.
#pragma once

#include <memory>
#include <vector>

#include "digest/page_buffer.h"

namespace bifrost {

// A pool of equal chunks, for one thread.
class StreamBuffer {
 public:
  struct ChunkReleaser {
    void operator()(uint8_t* chunk) const { buffer->free_chunks_.push_back(chunk); }

    StreamBuffer* buffer;
  };
  using Chunk = std::unique_ptr<uint8_t, ChunkReleaser>;  // Must not outlive the buffer.

  StreamBuffer(size_t size_bytes, size_t chunk_bytes) : memory_(size_bytes) {
    // The first use of a page can take longer than recording its packets.
    memory_.prefault(size_bytes);
    for (size_t offset = 0; offset + chunk_bytes <= size_bytes; offset += chunk_bytes)
      free_chunks_.push_back(memory_.data() + offset);
  }

  bool is_full() const { return free_chunks_.empty(); }

  // Requires !is_full().
  Chunk take_chunk() {
    Chunk chunk(free_chunks_.back(), {this});
    free_chunks_.pop_back();
    return chunk;
  }

 private:
  PageBuffer memory_;
  std::vector<uint8_t*> free_chunks_;
};

}  // namespace bifrost
