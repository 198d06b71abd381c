#include "api/override_request.h"

#include <gmock/gmock.h>

namespace bifrost {
namespace {

TEST(OverrideRequestTest, AcceptsAsnAsNumberOrText) {
  for (const std::string asn : {"64513", "\"AS64513\""}) {
    const auto choice = parse_override_request(
        R"({"link": "edge", "mode": "Pinned", "rate_pps": 50, "asn": )" + asn + "}");
    EXPECT_EQ(convert_override(choice.value()), Json({{"asn", 64513},
                                                      {"link", "edge"},
                                                      {"direction", "in"},
                                                      {"mode", "pinned"},
                                                      {"rate_pps", 50}}));
  }
}

TEST(OverrideRequestTest, NamesInvalidField) {
  for (const auto& [body, cause] :
       {std::pair{R"({"asn": 1, "link": "a"})", "mode are required"},
        {R"({"asn": -1, "link": "a", "mode": "lifted"})", "asn"},
        {R"({"asn": 1, "link": "a b", "mode": "lifted"})", "link"},
        {R"({"asn": 1, "link": "a", "mode": "pin"})", "ordered, pinned"},
        {R"({"asn": 1, "link": "a", "mode": "lifted", "rate_pps": 5})", "rate_pps needs"},
        {R"({"asn": 1, "link": "a", "mode": "pinned", "rate_pps": 0})", "greater than 0"},
        {R"({"asn": 1, "link": "a", "mode": "pinned", "rate": 5})", "unknown field"}}) {
    EXPECT_THAT(parse_override_request(body).error().message, testing::HasSubstr(cause));
  }
}

}  // namespace
}  // namespace bifrost
