#include "lab/cluster/provision.h"

#include <sodium.h>

#include <fstream>
#include <future>

#include "lab/cluster/budget.h"
#include "lab/cluster/node_settings.h"
#include "roster/roster_file.h"

namespace bifrost::lab {
namespace {

std::string generate_token() {
  return fmt::format("{:02x}", fmt::join(generate_private_key().seed, ""));
}

class Provisioner {
 public:
  Provisioner(const Scenario& scenario, const Layout& layout)
      : scenario_(scenario),
        layout_(layout),
        secret_(layout.hosts.names.empty() ? generate_token() : layout.hosts.secret),
        probe_sizing_(compute_probe_sizing(scenario, layout)) {}

  Result<> write_files() const {
    BIFROST_ASSIGN(std::vector<Member> members, provision_members());
    const Roster roster(1, std::move(members));
    const PrivateKey key = derive_key("alliance", {});
    const Path directory = layout_.paths.get_state_directory();
    BIFROST_TRY(write_lab_file(directory / "alliance.key", to_pem(key)));
    BIFROST_TRY(write_lab_file(directory / "alliance.toml", format_trust({1, {key.public_key}})));
    return write_lab_file(directory / "roster.toml",
                          format_roster({roster, {sign_roster(roster, key)}}));
  }

 private:
  Result<std::vector<Member>> provision_members() const {
    std::vector<Member> members(scenario_.networks.size());
    std::atomic<size_t> next_index = 0;
    const auto run_worker = [&]() -> Result<> {
      for (size_t index = next_index++; index < members.size(); index = next_index++) {
        BIFROST_ASSIGN(members[index], provision_member(scenario_.networks[index].asn));
      }
      return {};
    };
    std::vector<std::future<Result<>>> workers(std::max(1L, std::lround(count_available_cores())));
    for (auto& worker : workers) worker = std::async(std::launch::async, run_worker);
    for (auto& worker : workers) BIFROST_TRY(worker.get());
    return members;
  }

  Result<Member> provision_member(Asn asn) const {
    const NetworkLayout& network = layout_.networks.at(asn);
    const CertifiedKey ca = create_ca(asn, derive_key("ca", asn), now_);
    const PrivateKey signing_key = derive_key("signing", asn);
    if (network.is_local) BIFROST_TRY(write_network_files(network, ca, signing_key));
    return make_member(network, ca.certificate, signing_key.public_key);
  }

  PrivateKey derive_key(std::string_view purpose, Asn asn) const {
    const std::string input = fmt::format("{} {} {}", purpose, asn, secret_);
    KeySeed seed;
    crypto_hash_sha256(seed.data(), reinterpret_cast<const uint8_t*>(input.data()), input.size());
    return derive_private_key(seed);
  }

  Member make_member(const NetworkLayout& network, const Certificate& ca_certificate,
                     const PublicKey& signing_key) const {
    Member member{.asn = network.asn,
                  .name = fmt::format("Network {}", network.asn.value),
                  .contact = fmt::format("noc@as{}.example", network.asn.value),
                  .prefixes = scenario_.get_network(network.asn).prefixes,
                  .ca_certificates = {ca_certificate},
                  .signing_keys = {signing_key}};
    for (const NodeLayout& manager : network.managers) {
      member.managers.push_back({manager.id.name, manager.tls});
    }
    const std::set<Asn>& neighbors = scenario_.get_network(network.asn).neighbors;
    member.neighbors.assign(neighbors.begin(), neighbors.end());
    return member;
  }

  Result<> write_network_files(const NetworkLayout& network, const CertifiedKey& ca,
                               const PrivateKey& signing_key) const {
    const LabPaths& paths = layout_.paths;
    const Path directory = paths.get_network_directory(network.asn);
    BIFROST_TRY(write_lab_file(directory / "ca.crt", to_pem(ca.certificate)));
    BIFROST_TRY(write_lab_file(directory / "ca.key", to_pem(ca.key)));
    BIFROST_TRY(write_lab_file(directory / "signing.key", to_pem(signing_key)));
    BIFROST_TRY(write_lab_file(paths.get_token_file(network.asn), generate_token()));
    BIFROST_TRY(write_lab_file(paths.get_read_only_token_file(network.asn), generate_token()));
    for (const NodeLayout* node : network.list_nodes()) {
      BIFROST_ASSIGN(const CertifiedKey identity, issue_certificate(ca, node->id, now_));
      const Path node_directory = paths.get_node_directory(node->id);
      BIFROST_TRY(write_lab_file(node_directory / "node.crt", to_pem(identity.certificate)));
      BIFROST_TRY(write_lab_file(node_directory / "node.key", to_pem(identity.key)));
      BIFROST_TRY(write_lab_file(paths.get_config_file(node->id),
                                 format_node_config(scenario_, network, *node, probe_sizing_)));
    }
    return {};
  }

  const Scenario& scenario_;
  const Layout& layout_;
  const std::string secret_;
  const ProbeSizing probe_sizing_;
  const WallTime now_ = SystemClock().wall_now();
};

}  // namespace

Result<> provision_nodes(const Scenario& scenario, const Layout& layout) {
  return Provisioner(scenario, layout).write_files();
}

Result<> write_lab_file(const Path& path, std::string_view content) {
  std::error_code ignored_error;  // The write reports a missing directory.
  std::filesystem::create_directories(path.parent_path(), ignored_error);
  const std::string temporary_path = path.string() + ".new";
  if (!(std::ofstream(temporary_path) << content << std::flush) ||
      std::rename(temporary_path.c_str(), path.c_str()) != 0) {
    return make_system_error("write", path.string());
  }
  return {};
}

}  // namespace bifrost::lab
