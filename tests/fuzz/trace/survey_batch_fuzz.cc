// Passes a neighbor's survey batch to a manager, which must answer each tree at most once per
// member.
#include <spdlog/spdlog.h>

#include <cstdlib>

#include "tests/support/simulated_network.h"
#include "tests/support/test_roster.h"
#include "trace/delegation_service.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace bifrost;
  spdlog::set_level(spdlog::level::off);
  wire::Envelope message;
  if (!message.mutable_survey_batch()->ParseFromArray(data, static_cast<int>(size))) return 0;
  static const auto kRoster = make_test_roster(
      {make_test_member({1}, {"0.0.0.0/1"}, {{2}}), make_test_member({2}, {}, {{3}, {4}}),
       make_test_member({3}, {}), make_test_member({4}, {})});
  static const FakeSigner kSigner({2});
  const auto get_manager = [](uint32_t asn) { return NodeId{{asn}, Role::kManager, "0"}; };
  SimulatedLoop loop;
  SimulatedNetwork network(loop);
  RosterHolder roster(kRoster);
  DelegationService service(loop, network.get_transport(get_manager(2)), roster, kSigner);
  service.get_surveys().set_handler([](const std::vector<IncomingSurvey>& surveys) {
    for (const IncomingSurvey& survey : surveys) survey.reply(wire::SURVEY_VERDICT_ABSENT);
  });
  int output_count = 0;
  for (const uint32_t asn : {1, 3}) {
    network.get_transport(get_manager(asn))
        .set_handler(wire::Envelope::kSurveyBatch, [&](const NodeId&, wire::Envelope& output) {
          output_count +=
              output.survey_batch().tags_size() + output.survey_batch().delegations_size();
        });
    network.connect(get_manager(asn), get_manager(2));
  }
  network.get_transport(get_manager(1)).send(get_manager(2), message);
  loop.run_for(1s);
  const int member_count = std::ssize(kRoster->get_members());
  if (output_count > member_count * message.survey_batch().delegations_size()) std::abort();
  return 0;
}
