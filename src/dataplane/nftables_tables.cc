#include "dataplane/nftables_tables.h"

#include <libmnl/libmnl.h>
#include <libnftnl/chain.h>
#include <libnftnl/expr.h>
#include <libnftnl/object.h>
#include <libnftnl/rule.h>
#include <libnftnl/set.h>
#include <libnftnl/table.h>
#include <libnftnl/udata.h>
#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>

#include <algorithm>
#include <array>
#include <memory>

namespace bifrost {
namespace {

constexpr size_t kMaxObjectNameLength = 64;
// The kernel searches all sets for each gate that is read. A renewal replaces the others anyway.
constexpr size_t kMaxReadGateCount = 1024;
constexpr std::array<std::string_view, 8> kObjectPrefixes = {
    "inbound", "outbound", "rule_", "limit_", "gate_", "verified_", "seen_", "recent_"};

bool is_own_object_name(std::string_view name) {
  return is_nftables_literal(name, "._-", kMaxObjectNameLength) &&
         std::ranges::any_of(kObjectPrefixes,
                             [&](auto prefix) { return name.starts_with(prefix); });
}

// The kernel does not validate user data, and nftnl_udata_parse() trusts its attributes' lengths.
std::string get_rule_comment(const nftnl_rule* rule) {
  constexpr size_t kHeaderSize = 2;  // An attribute's type and length.
  uint32_t size = 0;
  const void* data = nftnl_rule_get_data(rule, NFTNL_RULE_USERDATA, &size);
  if (data == nullptr) return {};
  std::string_view attributes(static_cast<const char*>(data), size);
  while (attributes.size() >= kHeaderSize) {
    const std::string_view value =
        attributes.substr(kHeaderSize, static_cast<uint8_t>(attributes[1]));
    if (attributes[0] == NFTNL_UDATA_RULE_COMMENT) {
      return std::string(value.substr(0, value.find('\0')));
    }
    attributes.remove_prefix(kHeaderSize + value.size());
  }
  return {};
}

int add_element_key(nftnl_set_elem* element, void* keys) {
  uint32_t size = 0;
  if (const void* data = nftnl_set_elem_get(element, NFTNL_SET_ELEM_KEY, &size)) {
    const std::string_view key(static_cast<const char*>(data), size);
    static_cast<std::set<std::string>*>(keys)->emplace(key.substr(0, key.find('\0')));
  }
  return 0;
}

int add_element_chain(nftnl_set_elem* element, void* chains) {
  if (const char* chain = nftnl_set_elem_get_str(element, NFTNL_SET_ELEM_CHAIN))
    static_cast<std::set<std::string>*>(chains)->emplace(chain);
  return 0;
}

// Only the lookup in a map has a destination register.
int add_map_name(nftnl_expr* expression, void* names) {
  if (std::string_view(nftnl_expr_get_str(expression, NFTNL_EXPR_NAME)) == "lookup" &&
      nftnl_expr_is_set(expression, NFTNL_EXPR_LOOKUP_DREG) &&
      nftnl_expr_is_set(expression, NFTNL_EXPR_LOOKUP_SET)) {
    static_cast<std::set<std::string>*>(names)->emplace(
        nftnl_expr_get_str(expression, NFTNL_EXPR_LOOKUP_SET));
  }
  return 0;
}

class TableReader {
 public:
  TableReader(const NftablesConfig& config, Direction direction, const NetlinkDumper& dump_messages,
              NftablesTables& tables)
      : name_(config.table),
        table_(get_nftables_table(config, direction)),
        family_(direction == wire::DIRECTION_IN ? NFPROTO_INET : NFPROTO_NETDEV),
        dump_messages_(dump_messages),
        tables_(tables) {}

  Result<> read_table() {
    bool is_active = false;
    BIFROST_TRY(dump_objects(
        NFT_MSG_GETTABLE, nftnl_table_alloc, nftnl_table_free, nftnl_table_nlmsg_parse,
        [&](nftnl_table* table) {
          is_active = (nftnl_table_get_u32(table, NFTNL_TABLE_FLAGS) & NFT_TABLE_F_DORMANT) == 0;
          tables_.handles[table_] = nftnl_table_get_u64(table, NFTNL_TABLE_HANDLE);
        }));
    if (!is_active)
      return make_error(ErrorCode::kNotFound, "table {} is missing or dormant", table_);
    BIFROST_TRY(dump_objects(NFT_MSG_GETCHAIN, nftnl_chain_alloc, nftnl_chain_free,
                             nftnl_chain_nlmsg_parse, [&](nftnl_chain* chain) {
                               const char* name = nftnl_chain_get_str(chain, NFTNL_CHAIN_NAME);
                               add_object("chain", name);
                               if (const char* device =
                                       nftnl_chain_get_str(chain, NFTNL_CHAIN_DEV)) {
                                 tables_.devices[{"chain", table_, name}] = device;
                               }
                             }));
    BIFROST_TRY(dump_objects(
        NFT_MSG_GETSET, nftnl_set_alloc, nftnl_set_free, nftnl_set_nlmsg_parse,
        [&](nftnl_set* set) { add_object("set", nftnl_set_get_str(set, NFTNL_SET_NAME)); }));
    BIFROST_TRY(read_gates());
    BIFROST_TRY(dump_objects(NFT_MSG_GETOBJ, nftnl_obj_alloc, nftnl_obj_free, nftnl_obj_nlmsg_parse,
                             [&](nftnl_obj* object) {
                               if (nftnl_obj_get_u32(object, NFTNL_OBJ_TYPE) != NFT_OBJECT_COUNTER)
                                 return;
                               const char* name = nftnl_obj_get_str(object, NFTNL_OBJ_NAME);
                               add_object("counter", name);
                               tables_.packet_counts[{"counter", table_, name}] =
                                   nftnl_obj_get_u64(object, NFTNL_OBJ_CTR_PKTS);
                             }));
    return read_references();
  }

 private:
  // Every message type has its table's name in this attribute.
  static constexpr uint16_t kTableAttribute = NFTA_TABLE_NAME;

  Result<> read_references() {
    std::map<std::string, std::set<std::string>> map_names;  // By chain.
    BIFROST_TRY(dump_objects(NFT_MSG_GETRULE, nftnl_rule_alloc, nftnl_rule_free,
                             nftnl_rule_nlmsg_parse, [&](nftnl_rule* rule) {
                               const char* chain = nftnl_rule_get_str(rule, NFTNL_RULE_CHAIN);
                               if (!is_own_object_name(chain)) return;
                               tables_.references[{"chain", table_, chain}].insert(
                                   get_rule_comment(rule));
                               nftnl_expr_foreach(rule, add_map_name, &map_names[chain]);
                             }));
    for (const auto& [chain, names] : map_names) {
      std::set<std::string>& targets = tables_.references[{"chain", table_, chain}];
      for (const std::string& name : names) {
        if (name.size() > kMaxObjectNameLength) continue;  // It would overrun the request.
        BIFROST_TRY(read_elements(name, add_element_chain, targets));
      }
    }
    return {};
  }

  Result<> read_elements(const std::string& set_name, int (*add_element)(nftnl_set_elem*, void*),
                         std::set<std::string>& values) const {
    return dump_objects(
        NFT_MSG_GETSETELEM, nftnl_set_alloc, nftnl_set_free, nftnl_set_elems_nlmsg_parse,
        [&](nftnl_set* set) { nftnl_set_elem_foreach(set, add_element, &values); }, set_name);
  }

  Result<> read_gates() {
    size_t gate_count = 0;
    for (const NftablesObject& gate : tables_.objects) {
      if (gate.type != "set" || gate.table != table_ || !gate.name.starts_with("gate_")) continue;
      if (++gate_count > kMaxReadGateCount) break;
      BIFROST_TRY(read_elements(gate.name, add_element_key, tables_.gate_keys[gate]));
    }
    return {};
  }

  // The kernel ignores the requested table for some message types.
  bool is_in_table(const nlmsghdr* message) const {
    const auto check_attribute = [](const nlattr* attribute, void* name) -> int {
      if (mnl_attr_get_type(attribute) != kTableAttribute) return MNL_CB_OK;
      return *static_cast<std::string_view*>(name) == mnl_attr_get_str(attribute) ? MNL_CB_STOP
                                                                                  : MNL_CB_ERROR;
    };
    std::string_view name = name_;
    return mnl_attr_parse(message, sizeof(nfgenmsg), check_attribute, &name) == MNL_CB_STOP;
  }

  template <typename Object, typename Handler>
  Result<> dump_objects(uint16_t message_type, Object* (*allocate)(),
                        void (*release)(const Object*), int (*parse)(const nlmsghdr*, Object*),
                        Handler on_object, const std::string& set_name = "") const {
    return dump_messages_(
        NETLINK_NETFILTER,
        [&](nlmsghdr* request) {
          nftnl_nlmsg_build_hdr(reinterpret_cast<char*>(request), message_type, family_, 0, 0);
          mnl_attr_put_strz(request, kTableAttribute, name_.c_str());
          if (!set_name.empty()) {
            mnl_attr_put_strz(request, NFTA_SET_ELEM_LIST_SET, set_name.c_str());
          }
        },
        [&](const nlmsghdr* message) {
          if (!is_in_table(message)) return;
          const std::unique_ptr<Object, decltype(release)> object(allocate(), release);
          if (parse(message, object.get()) >= 0) on_object(object.get());
        });
  }

  void add_object(const char* type, const char* name) {
    if (is_own_object_name(name)) tables_.objects.insert({type, table_, name});
  }

  std::string name_;
  std::string table_;  // With its family.
  uint16_t family_;
  const NetlinkDumper& dump_messages_;
  NftablesTables& tables_;
};

}  // namespace

Result<NftablesTables> read_nftables_tables(const NftablesConfig& config,
                                            const NetlinkDumper& dump_messages) {
  NftablesTables tables;
  for (const Direction direction : {wire::DIRECTION_IN, wire::DIRECTION_OUT}) {
    BIFROST_TRY(TableReader(config, direction, dump_messages, tables).read_table());
  }
  return tables;
}

}  // namespace bifrost
