// Accounts for the samples that entered a member on edge links whose probes record only a part of
// the packets. An overloaded probe loses random packets, but a LAG with a missing probe loses
// flows.
#pragma once

#include <map>
#include <vector>

#include "evidence/path_reconstruction.h"

namespace bifrost {

// Divides `lost_samples` among the entries of `asn` by what each is expected to have lost, which
// raises their weight_factor. Returns the samples that no match on a LAG represents.
std::vector<uint32_t> distribute_lost_samples(const RoundResult& round, Asn asn,
                                              std::vector<uint32_t> lost_samples,
                                              std::map<EntryKey, Attribution>& attributions);

}  // namespace bifrost
