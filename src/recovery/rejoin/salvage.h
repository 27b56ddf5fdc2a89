// The service "salvage/SHARD" of a deposed shard, which streams to an operator the content of all
// that changed since the promoted cut.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "rejoin/remains.h"
#include "rejoin/salvage.pb.h"
#include "ship/catch_up.h"
#include "wire/callers.h"

namespace tidemark::rejoin {

inline constexpr std::uint32_t kSalvageVersion = 1;
inline std::string salvage_service_of(const std::string& shard) { return "salvage/" + shard; }

class Salvage {
 public:
  // Destroy it before the store and the remains.
  Salvage(env::Env env, store::Store& store, Remains& remains, ship::Terms terms,
          std::function<bool()> is_lost_disk);

 private:
  // Requests are answered one at a time, in order.
  struct Stream {
    wire::Position since;
    std::deque<std::uint64_t> unanswered;          // Their ids.
    std::optional<proto::SalvageReply> last_word;  // Repeated, so no failure passes for the end.
    std::unique_ptr<ship::CatchUp> page;
    std::optional<ship::proto::Cursor> next_page = ship::proto::Cursor{};
    Lifetime lifetime;
  };

  void on_request(wire::CallerId caller, const proto::SalvageRequest& request);
  void send_next(wire::CallerId caller);
  void send_error(wire::CallerId caller, const Error& error);
  void send(wire::CallerId caller, proto::SalvageReply reply, Bytes body = {});

  env::Env env_;
  store::Store& store_;
  Remains& remains_;
  ship::Terms terms_;
  std::function<bool()> is_lost_disk_;
  std::map<wire::CallerId, Stream> streams_;
  wire::Callers<proto::SalvageRequest> callers_;
};

}  // namespace tidemark::rejoin
