// The order of site records. etcd can go backwards, so everyone keeps the highest that it has seen.
#pragma once

#include <string>

#include "base/result.h"
#include "base/units.h"
#include "wire/common.pb.h"

namespace tidemark::wire {

// Both have one layout, and releases up to 0.2.1 refuse the second. A record begins in the first,
// and the leader raises it once every node of the site reads the second.
inline constexpr std::uint32_t kFirstRecordFormat = 1;
inline constexpr std::uint32_t kRecordFormat = 2;

enum class Role { kSource, kStandby, kDeposed };
// This epoch or an earlier one may have begun without some answered writes.
inline bool has_failed_over(const Epoch& epoch) {
  return epoch.follows_a_failover() || (epoch.number() > 1 && !epoch.is_planned());
}
Role role_of(const SiteRecord& record, const std::string& site);
std::string_view to_string(Role role);

// The record with which `site` enters `epoch`. A site that is not its source is deposed by it.
SiteRecord record_entering(const Epoch& epoch, const std::string& site);
SiteRecord first_record(const std::string& first_source);

// Names an image that is no cut: what a copy held when that epoch ended for it. Its number is zero.
CutName end_of_epoch(std::uint64_t epoch);
// The site is a promoted source whose only other images are its own second copies.
bool feeds_second_copies(const SiteRecord& record, const std::string& site);
// And the other site has not even begun to rejoin.
bool awaits_rejoin(const SiteRecord& record, const std::string& site);

// Raises `record` to cover `other`. True if it changed.
bool raise(SiteRecord& record, const SiteRecord& other);
// Whether that would give it another epoch, or other terms for its own.
bool changes_epoch(const SiteRecord& record, const SiteRecord& other);
bool same(const SiteRecord& a, const SiteRecord& b);

// Whether `known` has something that came from etcd, and that `stored`, as read since, lacks.
bool has_forgotten(const SiteRecord& stored, const SiteRecord& known);
// etcd has lost writes, and some node may know of a promotion that was among them.
inline bool is_refilled(const SiteRecord& record) { return record.refills() % 2 == 1; }
inline void note_refill(SiteRecord& record) { record.set_refills((record.refills() + 1) | 1U); }

// The lowest number of a cut that may still be committed.
std::uint64_t lowest_live_number(const SiteRecord& record);

// Refuses a format that this build does not know.
Status check_format(std::string_view what, std::uint32_t found, std::uint32_t known);
// The same for what is stored, of which every earlier format opens.
Status check_stored_format(std::string_view what, std::uint32_t found, std::uint32_t newest);
Result<SiteRecord> parse_record(const Bytes& bytes);

}  // namespace tidemark::wire
