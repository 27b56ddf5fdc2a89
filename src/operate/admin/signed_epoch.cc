#include "admin/signed_epoch.h"

#include <algorithm>

#include "wire/pack.h"
#include "wire/warrant.h"

namespace tidemark::admin {
namespace {

bool has_witnesses(const config::Config& config, const std::string& site,
                   const status::Answers& answers, const wire::Epoch& epoch) {
  const auto witnesses = std::ranges::count_if(answers.nodes, [&](const auto& entry) {
    return wire::has_same_terms(entry.second.record().epoch(), epoch);
  });
  return witnesses >= std::min<std::ptrdiff_t>(2, std::ssize(config.nodes_of(site)));
}

}  // namespace

Result<Bytes> sign_epoch_again(const Desk& desk, const std::string& source,
                               const status::Answers& answers, const Bytes& last) {
  env::Network& network = desk.env().network;
  wire::Epoch epoch = answers.highest.epoch();
  const auto known = wire::unpack<wire::Epoch>(last);
  if (known && wire::has_same_terms(*known, epoch) && wire::check_warrant(network, *known)) {
    return last;
  }
  if (epoch.number() == 1 || wire::check_warrant(network, epoch) ||
      !has_witnesses(desk.config(), source, answers, epoch)) {
    return "";
  }
  epoch.clear_moves();
  TRY(wire::add_warrant(network, epoch));
  return epoch.SerializeAsString();
}

}  // namespace tidemark::admin
