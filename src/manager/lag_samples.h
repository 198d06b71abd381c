// Merges the samples that the probes of a LAG have drawn. See lag_answers.h.
#pragma once

#include "manager/lag_answers.h"

namespace bifrost {

// The result is a uniform sample of the whole link, up to the earliest reference time. The
// references of `lag` are on the local clock. `rates` has the number of probes that did not
// respond, also after a search for ACKs or flows.
Result<wire::SampleResponse> merge_responses(const wire::SampleRequest& request,
                                             const LagResponses<wire::SampleResponse>& lag);

}  // namespace bifrost
