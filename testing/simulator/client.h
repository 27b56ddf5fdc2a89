// One site's client of one part. It connects to whichever node serves the part, reads all of it
// to learn what survived, and then records each request and answer in the oracle's history.
//
// A `done` runs if the request succeeds, from inside the node. A request that fails or stalls with
// no fault in its own site is reported.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <vector>

#include "simulator/echo.h"
#include "simulator/oracle.h"

namespace tidemark::simulator {

struct Place {
  std::size_t volume = 0;  // An index into the part's volumes.
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
};

class Client {
 public:
  Client(Hosts& hosts, Oracle& oracle, std::string site, Part part);
  Client(const Client&) = delete;

  // With the sizes that it found when it last connected.
  const Part& part() const { return part_; }
  bool is_ready() const;  // Requests are ignored unless it is.
  bool is_idle() const { return outstanding_.empty(); }
  std::uint64_t answers() const { return answers_; }

  void write(Place place, bool fua, Callback<> done = {});
  void write_bytes(Place place, const Bytes& data, bool fua, Callback<> done = {});
  void set_echo_chance(double chance) { echo_chance_ = chance; }
  // Later changes reach the journal as they are, as in earlier releases.
  void stop_widening();
  void zero(Place place, bool fua, Callback<> done = {});
  void flush(Callback<> done = {});
  void read(Place place, Callback<> done = {});
  // Sends later requests on new connections, whatever is outstanding on the old ones.
  void open_exports();
  void stay_away() { is_broken_ = stays_away_ = true; }
  bool is_away() const { return stays_away_ && node_.empty(); }
  void come_back() { stays_away_ = false; }
  void reconnect() { is_broken_ = true; }  // And so reads and checks the whole part.

 private:
  class Wire;

  struct Request {
    Nanos sent;
    std::optional<Place> read;
  };

  // As it was given to the widener.
  struct Change {
    Place place;
    Bytes data;  // Empty for zeroes.
  };

  void poll();
  Nanos last_mended_at();
  std::optional<wire::Epoch> epoch_served_by(const std::string& name) const;
  void check_nobody_else_serves();
  void connect();
  void make_fronts();
  void look_for_stale_export();
  void reopen(const wire::Epoch& epoch, const Image& image);
  void read_all(std::size_t volume, Image so_far, wire::Epoch epoch);
  void read_each_block(const wire::Epoch& epoch);
  void overwrite_lost_blocks(const wire::Epoch& epoch, const Image& image);
  bool is_connected() const;
  std::uint64_t in_image(Place place) const;
  Callback<Status> on_changed(History::Prefix prefix, Callback<> done);
  // What the widener passes on must be one whole change, in its turn, and alter no other byte.
  void check_widening(Place place, ByteView data);
  // These three take what the widener passes on.
  void send_write(Place place, ByteView data, bool fua, Callback<> done);
  void send_zero(Place place, bool fua, Callback<> done);
  void send_read(Place place, Callback<Result<Bytes>> done);
  // Wraps the handler of a successful answer.
  template <typename T, typename Then>
  Callback<Result<T>> expect(Then then, std::optional<Place> read = {},
                             History::Prefix written = 0);
  bool may_meet_bad_block(const Request& request) const;
  void on_error(const Request& request, const Error& error);

  Hosts& hosts_;
  Oracle& oracle_;
  std::string site_;
  Part part_;
  std::string node_;
  std::uint64_t node_starts_ = 0;
  Nanos own_disk_slow_at_{};  // Another machine's slow disk excuses no wait.
  std::uint64_t mended_ = 0;  // Blocks of its shard, when it last looked.
  Nanos looked_at_{};
  Nanos mended_at_{};
  wire::Epoch epoch_;
  Tenancy* tenancy_ = nullptr;
  bool has_new_owner_ = false;
  std::vector<std::shared_ptr<nbd::Export>> exports_;
  std::vector<std::shared_ptr<nbd::Export>> fronts_;  // As a session puts them before those.
  History* history_ = nullptr;                        // Once the part has been read.
  std::list<Change> widening_;                        // Oldest first.
  bool widens_ = true;
  bool is_broken_ = false;
  bool has_met_bad_block_ = false;
  bool stays_away_ = false;
  std::map<std::uint64_t, Request> outstanding_;
  std::uint64_t requests_ = 0;
  std::uint64_t answers_ = 0;
  Echo echo_;
  double echo_chance_ = 0;
  Lifetime lifetime_;
};

}  // namespace tidemark::simulator
