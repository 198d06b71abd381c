#include <libmnl/libmnl.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>

#include <cstdlib>

#include "dataplane/nftables_tables.h"

namespace bifrost {
namespace {

// What another application can choose. The kernel makes the messages themselves well-formed.
struct ObjectFields {
  std::string table;
  std::string name;
  std::string device;
  std::string user_data;
};

std::string take_line(std::string_view& input) {
  const std::string_view line = input.substr(0, input.find('\n'));
  input.remove_prefix(std::min(input.size(), line.size() + 1));
  return std::string(line.substr(0, std::min<size_t>(line.find('\0'), NFT_NAME_MAXLEN - 1)));
}

void add_attributes(const ObjectFields& fields, int request_type, nlmsghdr* message) {
  if (request_type == NFT_MSG_GETCHAIN) {
    mnl_attr_put_strz(message, NFTA_CHAIN_NAME, fields.name.c_str());
    nlattr* hook = mnl_attr_nest_start(message, NFTA_CHAIN_HOOK);
    mnl_attr_put_strz(message, NFTA_HOOK_DEV, fields.device.c_str());
    mnl_attr_nest_end(message, hook);
  } else if (request_type == NFT_MSG_GETSET) {
    mnl_attr_put_strz(message, NFTA_SET_NAME, fields.name.c_str());
  } else if (request_type == NFT_MSG_GETOBJ) {
    mnl_attr_put_strz(message, NFTA_OBJ_NAME, fields.name.c_str());
    mnl_attr_put_u32(message, NFTA_OBJ_TYPE, htobe32(NFT_OBJECT_COUNTER));
    nlattr* counter = mnl_attr_nest_start(message, NFTA_OBJ_DATA);
    mnl_attr_put_u64(message, NFTA_COUNTER_PACKETS, 0);
    mnl_attr_nest_end(message, counter);
  } else if (request_type == NFT_MSG_GETRULE) {
    mnl_attr_put_strz(message, NFTA_RULE_CHAIN, fields.name.c_str());
    mnl_attr_put(message, NFTA_RULE_USERDATA, fields.user_data.size(), fields.user_data.data());
  }
}

}  // namespace
}  // namespace bifrost

// The input has a line each for a table, an object's name and a device, and then a rule's user
// data.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace bifrost;
  std::string_view input = to_string_view({data, size});
  const ObjectFields fields{take_line(input), take_line(input), take_line(input),
                            std::string(input.substr(0, NFT_USERDATA_MAXLEN))};
  const NftablesConfig config;
  const auto dump_messages = [&](int /*protocol*/, const auto& build_request,
                                 const auto& on_message) -> Result<> {
    alignas(nlmsghdr) std::array<char, 2048> buffer{};
    nlmsghdr* message = mnl_nlmsg_put_header(buffer.data());
    build_request(message);
    const int request_type = NFNL_MSG_TYPE(message->nlmsg_type);
    message->nlmsg_len = MNL_NLMSG_HDRLEN + sizeof(nfgenmsg);
    const std::string& table = request_type == NFT_MSG_GETTABLE ? config.table : fields.table;
    mnl_attr_put_strz(message, NFTA_TABLE_NAME, table.c_str());
    add_attributes(fields, request_type, message);
    on_message(message);
    return {};
  };
  // The names of the objects become part of nftables commands.
  const NftablesTables tables = read_nftables_tables(config, dump_messages).value();
  for (const NftablesObject& object : tables.objects) {
    if (fields.table != config.table || object.name.find_first_of(" ;\"{}#") != std::string::npos) {
      std::abort();
    }
  }
  return 0;
}
