#include "wire/warrant.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

#include <algorithm>
#include <set>

namespace tidemark::wire {
namespace {

Bytes terms_of(Epoch epoch) {
  epoch.clear_warrant();
  epoch.clear_consents();
  epoch.clear_moves();
  Bytes bytes;
  {
    google::protobuf::io::StringOutputStream stream(&bytes);
    google::protobuf::io::CodedOutputStream coded(&stream);
    coded.SetSerializationDeterministic(true);  // Sorts the maps.
    epoch.SerializeToCodedStream(&coded);
  }
  return "epoch\n" + bytes;
}

}  // namespace

bool has_same_terms(const Epoch& a, const Epoch& b) {
  return a.number() == b.number() && terms_of(a) == terms_of(b);
}

Status add_warrant(env::Network& network, Epoch& epoch) {
  auto signature = network.sign(terms_of(epoch));
  TRY(signature);
  epoch.set_warrant(std::move(*signature));
  return {};
}

Status check_warrant(env::Network& network, const Epoch& epoch) {
  return check_warrant(network, terms_of(epoch), epoch.warrant());
}

Status check_warrant(env::Network& network, ByteView statement, ByteView warrant) {
  const auto signer = network.signer_of(statement, warrant);
  TRY(signer);
  return signer->is_operator ? Status{} : fail("it is signed by {}, no operator", signer->name);
}

std::size_t consents_needed(std::size_t site_nodes) { return site_nodes == 1 ? 1 : 2; }

Result<Bytes> consent_to(env::Network& network, const Epoch& epoch) {
  return network.sign(terms_of(epoch));
}

Status check_consents(env::Network& network, const Epoch& epoch,
                      const std::vector<std::string>& site_nodes) {
  if (epoch.consents_size() > 2) return fail("it has more consents than any site needs");
  std::set<std::string> signers;
  for (const Bytes& consent : epoch.consents()) {
    const auto signer = network.signer_of(terms_of(epoch), consent);
    if (signer && std::ranges::count(site_nodes, signer->name) > 0) signers.insert(signer->name);
  }
  const std::size_t needed = consents_needed(site_nodes.size());
  return signers.size() >= needed ? Status{} : fail("it lacks the consent of {} nodes", needed);
}

}  // namespace tidemark::wire
