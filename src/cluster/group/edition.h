// One config of the group, with its place among the others, and where it is kept.
#pragma once

#include <compare>
#include <optional>
#include <set>

#include "config/document.h"
#include "env/env.h"
#include "group/group.pb.h"

namespace tidemark::group {

using proto::Edition;

inline constexpr const char* kKey = "config";

std::strong_ordering compare(const proto::Version& a, const proto::Version& b);
inline bool is_later(const Edition& a, const Edition& b) {
  return std::is_gt(compare(a.version(), b.version()));
}
inline bool is_accepted(const proto::Version& version) { return version.serial() != 0; }

// A host's own file, before any config is accepted.
Edition draft_of(const config::Document& file);
// What a reload removes from any node, with the operator's consent.
struct Removals {
  std::set<std::uint64_t> shards;
  std::set<std::string> volumes;
};
// `earlier` are the editions that the source's nodes hold. Only a removal makes a later volume of
// the same name a new one: a node that is away may have volumes that those editions lack.
Edition make_edition(const config::Document& file, std::uint64_t epoch, std::uint64_t serial,
                     std::vector<Edition> earlier = {}, Removals removals = {});
// Whether it is what a group that runs on `file` makes its first edition, with no operator.
bool is_first_of(const config::Document& file, const Edition& edition);
// Fails unless etcd takes it in one request, once it is signed.
Status check_fits_etcd(const Edition& edition);
Status add_warrant(env::Network& network, Edition& edition);
// Fails unless an operator of the group has signed it.
Status check_warrant(env::Network& network, const Edition& edition);
Result<config::Document> open_edition(const Edition& edition, const config::Reader& read);

// A damaged one gives code EBADMSG, and one of an unknown format another.
Result<Edition> parse_edition(ByteView bytes);

// These block. A node that holds none gives code ENOENT. A power cut leaves the old or the new.
Result<Edition> load_edition(env::Disk& disk, const std::string& data_dir);
Status store_edition(env::Disk& disk, const std::string& data_dir, const Edition& edition);

struct Accepted {
  std::optional<Edition> edition;
  env::Revision revision{};
};
void read_accepted(env::Etcd& etcd, Callback<Result<Accepted>> done);

}  // namespace tidemark::group
