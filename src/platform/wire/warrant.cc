#include "wire/warrant.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

namespace tidemark::wire {
namespace {

Bytes terms_of(Epoch epoch) {
  epoch.clear_warrant();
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

Bytes terms_of_rejoin(std::uint64_t epoch, const std::string& site) {
  return fmt::format("rejoin\n{} {}", epoch, site);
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

Result<Bytes> sign_rejoin(env::Network& network, std::uint64_t epoch, const std::string& site) {
  return network.sign(terms_of_rejoin(epoch, site));
}

Status check_rejoin(env::Network& network, const SiteRecord& record, const std::string& site) {
  return check_warrant(network, terms_of_rejoin(record.epoch().number(), site),
                       record.rejoin_warrant());
}

}  // namespace tidemark::wire
