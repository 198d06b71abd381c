#include "incident/vector_watcher.h"

#include "packet/packet_builder.h"
#include "tests/support/mock_probe_client.h"
#include "tests/support/simulated_loop.h"

namespace bifrost {
namespace {

// At the first poll, 3,000 pps have lasted for 1.4 s.
TEST(VectorWatcherTest, SecondThatContainsOnsetIsNotBaseline) {
  SimulatedLoop loop;
  MockProbeClient probes;
  probes.links = {{.id = {"victim"}, .kind = wire::LINK_KIND_CUSTOMER, .probe = Endpoint{}}};
  EXPECT_CALL(probes, request_samples)
      .WillRepeatedly([&](testing::Unused, testing::Unused, testing::Unused, const auto& on_done) {
        wire::SampleResponse response = make_sample_response(
            std::vector(4200, Sample{build_digest_input(PacketSpec{}), loop.now()}), loop.now());
        for (const float pps : {3000, 1200, 0, 0, 0, 0, 0}) response.add_history_pps(pps);
        loop.post([on_done, response] { on_done(response); });
      });
  std::vector<Vector> vectors;
  VectorWatcher watcher(
      loop, probes, parse_prefix("198.18.0.1").value(),
      [&](Vector vector) { vectors.push_back(vector); }, [](Vector /*vector*/) {});
  watcher.update_settings({.onset = loop.now() - 900ms});
  loop.run_for(600ms);
  EXPECT_THAT(vectors, testing::ElementsAre(wire::VECTOR_TCP_SYN));
}

}  // namespace
}  // namespace bifrost
