// The input is a sequence of datagrams, each after its 16-bit size, so templates carry over.
#include "flow/flow_collector.h"
#include "tests/support/simulated_loop.h"
#include "tests/support/test_roster.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace bifrost;
  static const auto members = make_test_roster({make_test_member(Asn{1}, {"0.0.0.0/0", "::/0"})});
  SimulatedLoop loop;
  RosterHolder roster(members);
  FlowConfig config;
  config.exporters[*parse_address("192.0.2.1")] = {{{0, LinkId{"a"}}, {1, LinkId{"a"}}}, {}, 1};
  FlowCollector collector(loop, roster,
                          {Asn{1}, config, {}, nullptr, [](const auto&) {}, [](const auto&) {}});
  for (ByteSpan rest(data, size); rest.size() >= 2;) {
    const ByteSpan bytes =
        rest.subspan(2, std::min<size_t>(load_big_u16(rest.data()), rest.size() - 2));
    rest = rest.subspan(2 + bytes.size());
    collector.add_datagram({"192.0.2.1", 1}, std::vector(bytes.begin(), bytes.end()));
  }
  loop.run_for(3s);
  (void)collector.query_links({.filters = {{*parse_prefix("0.0.0.0/0")}},
                               .reference_time = loop.now(),
                               .links = {LinkId{"a"}},
                               .includes_headers = true,
                               .is_local = true});
  return 0;
}
