#include "common/files.h"
#include "rpc/revocation_store.h"
#include "tests/support/counter_watcher.h"
#include "tests/support/temporary_directory.h"
#include "tests/unit/rpc/transport_fixture.h"

namespace bifrost {
namespace {

class CertificateRevocationTest : public TransportFixture {
 protected:
  RevocationList sign_list(Asn asn, const std::set<SerialNumber>& serial_numbers) {
    return sign_revocation_list(cas_[asn], serial_numbers, loop_.wall_now()).value();
  }

  RevocationList revoke_certificate(Asn asn, const TlsCredentials& credentials) {
    return sign_list(asn, {get_serial_number(credentials.node.certificate).value()});
  }

  [[nodiscard]] bool wait_until_rejected(const TestNode& node, const NodeId& peer) {
    return run_until([&] {
      return std::ranges::any_of(node.transport->list_peers(), [&](const PeerReport& report) {
        return report.node == peer && !report.status && report.last_error.ends_with("is revoked");
      });
    });
  }

  TemporaryDirectory directory_;
};

TEST_F(CertificateRevocationTest, RevokedCertificateIsDisconnectedAndItsSuccessorConnects) {
  const TlsCredentials exposed = issue_credentials(kProbeA, cas_[kAsnA]);
  TestNode& manager = start_node(kManagerA);
  TestNode& replaced = start_node(exposed);
  ASSERT_TRUE(connect_nodes(manager, replaced));
  manager.transport->add_revocation_list(revoke_certificate(kAsnA, exposed));
  EXPECT_FALSE(manager.is_connected(kProbeA));
  const CounterWatcher rejections("rpc_rejected_certificates_total");
  ASSERT_TRUE(run_until([&] { return rejections.get_increase() > 0; }));
  EXPECT_TRUE(wait_until_rejected(manager, kProbeA));
  EXPECT_TRUE(replaced.transport->is_own_certificate_revoked());
  EXPECT_TRUE(connect_nodes(manager, start_node(kProbeA)));
}

TEST_F(CertificateRevocationTest, NeighborPassesOnAListThatPrecededTheConnection) {
  const TlsCredentials exposed = issue_credentials(kManagerA, cas_[kAsnA]);
  TestNode& revoked = start_node(exposed);
  TestNode& informed = start_node(kManagerB);
  TestNode& uninformed = start_node(kManagerC);
  ASSERT_TRUE(connect_nodes(revoked, uninformed));
  informed.transport->add_revocation_list(revoke_certificate(kAsnA, exposed));
  informed.transport->set_peers({{kManagerC, uninformed.get_address()}});
  uninformed.transport->set_peers({{kManagerA, kAnyPort}, {kManagerB, kAnyPort}});
  EXPECT_TRUE(wait_until_rejected(uninformed, kManagerA));
  EXPECT_TRUE(uninformed.is_connected(kManagerB));
}

TEST_F(CertificateRevocationTest, NodeThatReplacesItsCertificateFirstStaysConnected) {
  const TlsCredentials exposed = issue_credentials(kManagerA, cas_[kAsnA]);
  TestNode& manager = start_node(exposed);
  TestNode& neighbor = start_node(kManagerB);
  ASSERT_TRUE(connect_nodes(manager, neighbor));
  ASSERT_TRUE(manager.transport->set_credentials(issue_credentials(kManagerA, cas_[kAsnA])));
  manager.transport->add_revocation_list(revoke_certificate(kAsnA, exposed));
  ASSERT_TRUE(manager.transport->send(kManagerB, make_delegation(1)));
  ASSERT_TRUE(run_until([&] { return !neighbor.messages.empty(); }));
  const CounterWatcher rejections("rpc_rejected_certificates_total");
  start_node(exposed).transport->set_peers({{kManagerB, neighbor.get_address()}});
  EXPECT_TRUE(run_until([&] { return rejections.get_increase() > 0; }));
  EXPECT_THAT(neighbor.connection_changes, testing::ElementsAre(true));
}

TEST_F(CertificateRevocationTest, ListOfAnotherMemberRevokesNothing) {
  const TlsCredentials credentials = issue_credentials(kProbeA, cas_[kAsnA]);
  TestNode& manager = start_node(kManagerA);
  manager.transport->add_revocation_list(revoke_certificate(kAsnB, credentials));
  EXPECT_TRUE(connect_nodes(manager, start_node(credentials)));
}

TEST_F(CertificateRevocationTest, StoreKeepsTheUnionOfAllListsAcrossARestart) {
  RevocationStore store(loop_);
  ASSERT_TRUE(store.open_directory(directory_.get_path()));
  EXPECT_TRUE(store.add_list(sign_list(kAsnA, {{"1"}})));
  EXPECT_TRUE(store.add_list(sign_list(kAsnA, {{"1"}, {"A2"}})));
  EXPECT_FALSE(store.add_list(sign_list(kAsnA, {{"1"}})));
  EXPECT_TRUE(store.add_list(sign_list(kAsnA, {{"F00"}})));
  EXPECT_EQ(store.get_lists().at(cas_[kAsnA].certificate).size(), 2);
  const CounterWatcher failures("revocation_list_failures_total");
  ASSERT_TRUE(run_until([&] {
    const std::filesystem::directory_iterator file(directory_.get_path());
    return file != end(file) && read_revocation_lists(file->path()).map([](const auto& lists) {
      return lists.size();
    }) == 2;
  }));
  ASSERT_TRUE(write_file_atomically(directory_.get_path() / "damaged.pem", "x"));
  RevocationStore restarted(loop_);
  ASSERT_TRUE(restarted.open_directory(directory_.get_path()));
  for (const char* hex : {"1", "A2", "F00"}) {
    EXPECT_TRUE(restarted.is_revoked(cas_[kAsnA].certificate, {hex})) << hex;
  }
  EXPECT_FALSE(restarted.is_revoked(cas_[kAsnA].certificate, {"2"}));
  EXPECT_EQ(failures.get_increase(), 1);
  run_for(10ms);  // Ends the write that uses the directory.
}

TEST_F(CertificateRevocationTest, StoreCreatesItsDirectoryOnlyForAWrite) {
  const std::filesystem::path path = directory_.get_path() / "revocations";
  RevocationStore store(loop_);
  ASSERT_TRUE(store.open_directory(path));
  EXPECT_FALSE(std::filesystem::exists(path));
  EXPECT_TRUE(store.add_list(sign_list(kAsnA, {{"1"}})));
  run_for(10ms);  // Each run of the loop waits for its blocking work.
  EXPECT_FALSE(std::filesystem::is_empty(path));
}

TEST_F(CertificateRevocationTest, StoreBoundsTheListsOfOneCa) {
  RevocationStore store(loop_);
  for (size_t number = 1; number <= RevocationStore::kMaxListsPerCa + 1; ++number) {
    EXPECT_EQ(store.add_list(sign_list(kAsnA, {{std::to_string(number)}})),
              number <= RevocationStore::kMaxListsPerCa);
  }
  EXPECT_TRUE(store.add_list(sign_list(kAsnB, {{"1"}})));
}

TEST(SerialNumberTest, AcceptsTheFormsThatOpensslPrints) {
  for (const char* text : {"0A1B", "a1b", "0a:1b", "0xa1b"}) {
    EXPECT_EQ(parse_serial_number(text).value().hex, "A1B");
  }
  for (const char* text : {"", "0x", "-1", "serial=0A"}) EXPECT_FALSE(parse_serial_number(text));
}

}  // namespace
}  // namespace bifrost
