// Constants that every member of an alliance must agree on.
#pragma once

#include <cstddef>

#include "common/clock.h"

namespace bifrost {

// Age up to which P1 covers a packet.
inline constexpr Duration kRetentionWindow = 60s;
// Buckets outlive the retention window to allow for clock skew and query time.
inline constexpr Duration kBucketLifetime = 75s;
// Error allowed on each wall clock whose offset is not measured.
inline constexpr Duration kMaxClockSkew = 2s;
// Longest time that a packet takes to cross the alliance.
inline constexpr Duration kMaxPathDelay = 500ms;
// Span of sample time that one evidence test covers.
inline constexpr Duration kEvidenceWindow = 10s;
// A ceiling is twice the peak plus this, so it is also the ceiling of recorded silence.
inline constexpr float kCeilingMarginPps = 20;

inline constexpr Duration kDefaultLeaseLifetime = 60s;
inline constexpr Duration kLeaseRenewalInterval = 20s;
// P3: upper bound on a lease's lifetime plus the data plane's removal delay.
inline constexpr Duration kMaxRuleLifetime = 120s;
// An enforcer rejects an order whose nonce is older than this.
inline constexpr Duration kNonceLifetime = 10s;

// A member's managers and enforcers apply this many of the latest approvals and revocations.
inline constexpr size_t kMaxOperatorDecisionCount = 20'000;

inline constexpr size_t kMaxSamplesPerQuery = 16384;
inline constexpr int kMaxOrderEntryCount = 1024;
inline constexpr int kMaxMergedIncidentIdCount = 4096;
inline constexpr int kMaxFurtherFilterCount = 32;
inline constexpr size_t kMaxSilenceCount = 8;  // Of one direction of a link in an answer.
inline constexpr size_t kMaxVerifiedSourceCount = 4096;

}  // namespace bifrost
