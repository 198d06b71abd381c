// Merges the samples that the probes of a LAG have drawn. See lag_answers.h.
#pragma once

#include "manager/lag_answers.h"

namespace bifrost {

// The result is a uniform sample of the whole link, up to the earliest reference time. The
// references of `lag` are on the local clock. A search for ACKs or flows fails unless every probe
// has responded, because its caller draws conclusions from their absence.
Result<wire::SampleResponse> merge_responses(const wire::SampleRequest& request,
                                             const LagResponses<wire::SampleResponse>& lag);

}  // namespace bifrost
