#include "capture/sflow.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "tests/unit/capture/capture_builders.h"

namespace bifrost {
namespace {

std::string encode_record(size_t format, const std::string& body) {
  return encode_words({format, body.size()}) + pad_to_word(body);
}

std::string encode_flow_sample(const std::string& header, size_t protocol, size_t sampling_rate,
                               bool is_expanded) {
  const std::string fields = is_expanded ? encode_words({1, 0, 5, sampling_rate, 9, 0, 0, 5, 0, 6})
                                         : encode_words({1, 5, sampling_rate, 9, 0, 5, 6});
  const std::string vendor_record = encode_record(4413 << 12 | 1, "data");
  const std::string header_record =
      encode_record(1, encode_words({protocol, 64, 4, header.size()}) + pad_to_word(header));
  return encode_record(is_expanded ? 3 : 1,
                       fields + encode_words({2}) + vendor_record + header_record);
}

std::string encode_datagram(size_t sample_count, const std::string& samples, bool is_ipv6 = false) {
  const std::string counter_sample = encode_record(2, encode_words({1, 5, 0}));
  return (is_ipv6 ? encode_words({5, 2, 1, 2, 3, 4}) : encode_words({5, 1, 1})) +
         encode_words({0, 1, 1000, sample_count + 1}) + counter_sample + samples;
}

TEST(Sflow, ReturnsEveryHeaderAndRejectsEveryTruncation) {
  EXPECT_TRUE(rc::check([](const std::vector<uint16_t>& sequences, bool has_ipv6_agent) {
    std::string samples;
    for (const uint16_t sequence : sequences) {
      const bool is_raw = *rc::gen::arbitrary<bool>();
      samples += encode_flow_sample(
          build_frame(make_syn(sequence), is_raw ? LinkType::kRawIp : LinkType::kEthernet),
          is_raw ? 11 : 1, sequence + 1, *rc::gen::arbitrary<bool>());
    }
    const std::string datagram = encode_datagram(sequences.size(), samples, has_ipv6_agent);
    const auto parsed = parse_sflow_datagram(to_byte_span(datagram)).value().records;
    RC_ASSERT(parsed.size() == sequences.size());
    for (size_t index = 0; index < parsed.size(); ++index) {
      RC_ASSERT(bool(std::get<SampledHeader>(parsed[index].content).input ==
                     build_digest_input(make_syn(sequences[index]))));
      RC_ASSERT(parsed[index].input_ifindex == 5U);
      RC_ASSERT(!parsed[index].is_egress);
      RC_ASSERT(parsed[index].sampling_rate == sequences[index] + 1U);
    }
    const size_t size = *rc::gen::inRange<size_t>(0, datagram.size());
    RC_ASSERT(!parse_sflow_datagram(to_byte_span(datagram).first(size)).has_value());
  }));
}

TEST(Sflow, GivesAReasonForAnUnusableHeader) {
  const std::string frame = build_frame(make_syn(1));
  const std::string datagram =
      encode_datagram(2, encode_flow_sample(frame.substr(0, 45), 1, 1, false) +
                             encode_flow_sample(frame, 7, 1, false));
  const auto samples = parse_sflow_datagram(to_byte_span(datagram)).value().records;
  EXPECT_EQ(std::get<SkipReason>(samples.at(0).content), SkipReason::kTruncated);
  EXPECT_EQ(std::get<SkipReason>(samples.at(1).content), SkipReason::kUnsupportedLinkType);
}

TEST(Sflow, MarksASampleOfTheOutputInterface) {
  std::string sample = encode_flow_sample(build_frame(make_syn(1)), 1, 1, false);
  sample.replace(12, 4, encode_words({6}));  // The data source.
  const auto datagram = parse_sflow_datagram(to_byte_span(encode_datagram(1, sample))).value();
  EXPECT_TRUE(datagram.records.at(0).is_egress);
}

TEST(Sflow, RejectsOtherVersions) {
  EXPECT_EQ(parse_sflow_datagram(to_byte_span(encode_words({4, 1, 1, 1, 1, 0}))).error().message,
            "sFlow version 4 is not supported");
}

}  // namespace
}  // namespace bifrost
