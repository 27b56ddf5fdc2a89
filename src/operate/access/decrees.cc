#include "access/decrees.h"

#include <xxhash.h>

#include "wire/warrant.h"

namespace tidemark::access {
namespace {

Bytes terms_of(const proto::Decree& decree) {
  return fmt::format("decree\n{} {} {} {}", static_cast<int>(decree.kind()), decree.unix_ms(),
                     decree.value(), decree.name());
}

std::uint64_t hash_of(const proto::Decree& decree) {
  const Bytes terms = terms_of(decree);
  return XXH3_64bits(terms.data(), terms.size());
}

auto rank_of(const proto::Decree& decree) { return std::pair(decree.unix_ms(), decree.value()); }

}  // namespace

Status sign(env::Network& network, proto::Decree& decree) {
  auto warrant = network.sign(terms_of(decree));
  TRY(warrant);
  decree.set_warrant(std::move(*warrant));
  return {};
}

Result<bool> Decrees::take(env::Network& network, const proto::Decree& decree) {
  const auto known = all_.find({decree.kind(), decree.name()});
  const bool is_new = known == all_.end();
  if (!is_new && rank_of(decree) <= rank_of(known->second)) return false;
  TRY(wire::check_warrant(network, terms_of(decree), decree.warrant()));
  if (is_new && counts_[decree.kind()] == kMostOfAKind) {
    return fail("it has {} of these, which is the most", kMostOfAKind);
  }
  if (is_new) ++counts_[decree.kind()];
  hash_ ^= hash_of(decree) ^ (is_new ? 0 : hash_of(known->second));
  all_[{decree.kind(), decree.name()}] = decree;
  return true;
}

}  // namespace tidemark::access
