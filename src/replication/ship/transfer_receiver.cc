#include "ship/transfer_receiver.h"

#include "base/join.h"
#include "ship/codec.h"
#include "ship/digest_line.h"
#include "wire/record.h"

namespace tidemark::ship {

// The shard's service, which gives each request to the receiver with its ticket.
struct TransferReceiver::Door {
  Door(env::Network& network, const std::string& shard)
      : callers(network, transfer_service_of(shard),
                {[this](const env::Peer& peer) { return find(peer, 0) != nullptr; },
                 std::bind_front(&Door::pass_on, this)}) {}

  // Failing that, any that expects the peer, and will refuse the ticket.
  TransferReceiver* find(const env::Peer& peer, std::uint64_t ticket) const {
    TransferReceiver* found = nullptr;
    for (TransferReceiver* one : receivers) {
      if (peer.is_operator || !one->terms_.senders.contains(peer.name)) continue;
      if (found == nullptr || one->terms_.ticket == ticket) found = one;
    }
    return found;
  }
  void pass_on(wire::CallerId caller, proto::TransferRequest request, Bytes body) {
    TransferReceiver* receiver = find(callers.peer(caller), request.ticket());
    if (receiver == nullptr) return callers.drop(caller);
    const Asker asker{caller, request.id()};
    const Status taken = receiver->obey(asker, std::move(request), std::move(body));
    if (!taken) receiver->reply(asker, taken);
  }

  std::vector<TransferReceiver*> receivers;
  wire::Callers<proto::TransferRequest> callers;
};

TransferReceiver::TransferReceiver(env::Env env, Terms terms, Original own, Write write,
                                   const TransferReceiver* beside)
    : env_(env),
      terms_(std::move(terms)),
      own_(std::move(own)),
      write_(std::move(write)),
      worker_(env.loop.worker("transfer", env::Priority::kBackground)),
      door_(beside != nullptr ? beside->door_ : std::make_shared<Door>(env.network, terms_.shard)) {
  door_->receivers.push_back(this);
}

TransferReceiver::~TransferReceiver() {
  if (sender_) door_->callers.drop(*sender_);
  std::erase(door_->receivers, this);
}

// Replies, now or later, unless it fails.
Status TransferReceiver::obey(Asker asker, proto::TransferRequest request, Bytes body) {
  TRY(wire::check_format("the transfer's protocol", request.version(), kTransferVersion));
  if (request.ticket() != terms_.ticket) return fail("that restore has ended");
  if (sender_ != asker.caller) {
    if (sender_) door_->callers.drop(*sender_);
    sender_ = asker.caller;
    decompressor_ = std::make_shared<Decompressor>();
  }
  if (request.has_digests()) return answer(asker, request);
  if (request.has_batch()) return take(asker, std::move(*request.mutable_batch()), std::move(body));
  reply(asker, {});  // A receipt for all that came before.
  return {};
}

Status TransferReceiver::answer(Asker asker, const proto::TransferRequest& request) {
  VolumeSizes sizes;
  for (const auto& [id, size] : request.sizes()) {
    if (!is_writable({VolumeId{id}, 0, size}, terms_.volumes)) {
      return fail("it has no such range: give the command and the nodes the same config");
    }
    sizes[VolumeId{id}] = size;
  }
  if (std::exchange(compared_, sizes) != sizes || !answerer_) {
    answerer_.emplace(env_.loop, own_.compared(), compared_);
  }
  auto on_answer = [this, asker](Result<compare::proto::Answer> answer) {
    if (!answer) return reply(asker, std::unexpected(answer.error()));
    proto::TransferReply message;
    *message.mutable_digests() = as_digests(std::move(*answer));
    reply(asker, {}, std::move(message));
  };
  answerer_->answer(request.digests().question(), on_answer);
  return {};
}

Status TransferReceiver::take(Asker asker, proto::Batch head, Bytes body) {
  auto pieces = pieces_of(head, terms_.volumes);
  TRY(pieces);
  const std::uint64_t bytes = pieces->data_bytes;
  if (body.size() > 2 * kMaxBatchBytes || open_bytes_ + bytes > kMostTransferBytes ||
      open_batches_ >= kMostTransferBatches) {
    return fail("the sender sent more than was answered");
  }
  ++open_batches_;
  open_bytes_ += bytes;
  auto on_written = lifetime_.guard([this, asker, bytes](const Status& written) {
    --open_batches_;
    open_bytes_ -= bytes;
    reply(asker, written);
  });
  worker_->compute(
      [head = std::move(head), batch = Unpacked{std::move(*pieces), std::move(body)},
       decompressor = decompressor_]() mutable -> Result<Unpacked> {
        if (head.is_compressed()) {
          auto plain = decompressor->decompress(batch.data, batch.pieces.data_bytes);
          TRY(plain);
          batch.data = std::move(*plain);
        }
        TRY(verify(head, batch.pieces, batch.data));
        return std::move(batch);
      },
      [this, on_written](const Result<Unpacked>& batch) mutable {
        batch ? write_all(*batch, on_written) : on_written(Status(std::unexpected(batch.error())));
      });
  return {};
}

void TransferReceiver::write_all(const Unpacked& batch, Callback<Status> done) {
  if (batch.pieces.list.empty()) return done({});
  const auto one_done = join(batch.pieces.list.size(), std::move(done));
  ByteView rest = batch.data;
  for (const backlog::Piece& piece : batch.pieces.list) {
    const ByteView data = rest.substr(0, piece.is_zero ? 0 : piece.extent.length);
    rest.remove_prefix(data.size());
    write_(piece.extent, data, one_done);
  }
}

void TransferReceiver::reply(Asker asker, const Status& outcome, proto::TransferReply message) {
  message.set_id(asker.request);
  if (!outcome) message.set_refusal(outcome.error().message);
  door_->callers.send(asker.caller, wire::pack(message));
}

}  // namespace tidemark::ship
