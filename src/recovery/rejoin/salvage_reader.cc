#include "rejoin/salvage_reader.h"

#include "rejoin/salvage.h"
#include "ship/batch.h"
#include "wire/caller.h"

namespace tidemark::rejoin {
namespace {

using Caller = wire::Caller<proto::SalvageRequest, proto::SalvageReply>;

Result<Caller::Answer> ask(Caller& caller, const admin::Desk::Await& await,
                           const proto::SalvageRequest& request) {
  Result<Caller::Answer> answer;
  await([&](const std::function<void()>& done) {
    caller.ask(request, {}, [&answer, done](Result<Caller::Answer> given) {
      answer = std::move(given);
      done();
    });
  });
  return answer;
}

}  // namespace

Result<DeposedDisk> ask_about_disk(env::Env env, const admin::Desk::Await& await,
                                   const std::string& node, const std::string& shard) {
  Caller caller(env, {shard, node, salvage_service_of(shard), kSalvageVersion});
  proto::SalvageRequest request;
  request.set_asks_for_end(true);
  const auto answer = ask(caller, await, request);
  TRY(answer);
  if (!answer->reply.has_end()) return fail("{} runs an older version: upgrade it first", node);
  return DeposedDisk{answer->reply.end(), answer->reply.is_lost_disk(),
                     answer->reply.is_other_copy(), ship::from_wire(answer->reply.run_ends())};
}

Status read_salvage(env::Env env, const admin::Desk::Await& await, const std::string& node,
                    const status::SiteStatus& promoted, const config::Shard& shard,
                    const std::function<Status(const backlog::Piece&, ByteView)>& take) {
  auto unlisted = [&](const std::string& why) {
    return std::unexpected(Error{shard.name + ": " + why, kWritesUnlisted});
  };
  const auto since = promoted.parent_positions.find(shard.name);
  if (since == promoted.parent_positions.end()) {
    return unlisted(fmt::format("site {} cannot say where its promoted cut lay", promoted.site));
  }
  proto::SalvageRequest request;
  *request.mutable_since() = since->second;
  ship::VolumeSizes sizes;
  for (const config::Volume& volume : shard.volumes) sizes[volume_id(volume.name)] = volume.size;
  Caller caller(env, {shard.name, node, salvage_service_of(shard.name), kSalvageVersion});
  while (true) {
    const auto answer = ask(caller, await, request);
    TRY(answer);
    const auto& [reply, body] = *answer;
    if (reply.is_unlisted()) {
      return unlisted(
          fmt::format("its backlog on {} does not reach back to the promoted cut", node));
    }
    if (!reply.has_batch()) return {};
    const auto pieces = ship::pieces_of(reply.batch(), sizes);
    TRY(pieces);
    if (pieces->data_bytes != body.size()) return fail("{}: a batch is malformed", node);
    ByteView data = body;
    for (const backlog::Piece& piece : pieces->list) {
      const ByteView content = data.substr(0, piece.is_zero ? 0 : piece.extent.length);
      TRY(take(piece, content));
      data.remove_prefix(content.size());
    }
  }
}

}  // namespace tidemark::rejoin
