#include "common/bounded_message.h"

#include <google/protobuf/arena.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

namespace bifrost {
namespace {

// An empty submessage has 2 bytes, and no parsed one has 384.
constexpr size_t kMaxUncheckedMessageBytes = kMaxParsedMessageBytes / 192;
constexpr int kCheckedChunkBytes = 16 << 10;

// Ends early once `arena` is over the limit.
class ArenaBoundedStream final : public google::protobuf::io::ZeroCopyInputStream {
 public:
  ArenaBoundedStream(std::string_view bytes, const google::protobuf::Arena& arena)
      : input_(bytes.data(), static_cast<int>(bytes.size()), kCheckedChunkBytes), arena_(arena) {}

  bool is_within_limit() const { return arena_.SpaceAllocated() <= kMaxParsedMessageBytes; }

  bool Next(const void** data, int* size) override {
    return is_within_limit() && input_.Next(data, size);
  }
  void BackUp(int count) override { input_.BackUp(count); }
  bool Skip(int count) override { return input_.Skip(count); }
  int64_t ByteCount() const override { return input_.ByteCount(); }

 private:
  google::protobuf::io::ArrayInputStream input_;
  const google::protobuf::Arena& arena_;
};

}  // namespace

bool parse_bounded_message(std::string_view bytes, google::protobuf::MessageLite& message) {
  if (bytes.size() > kMaxUncheckedMessageBytes) {
    // Only an arena reports its size during parsing, and callers move parts out of `message`.
    google::protobuf::ArenaOptions options;
    options.max_block_size = 1 << 20;
    google::protobuf::Arena arena(options);
    ArenaBoundedStream stream(bytes, arena);
    if (!message.New(&arena)->ParseFromZeroCopyStream(&stream) || !stream.is_within_limit())
      return false;
  }
  return message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
}

}  // namespace bifrost
