// Any run of an operator's orders, to a shard that serves or has lost its disk. Each must be
// answered or refused, and the node must live on.
#include <google/protobuf/descriptor.h>

#include <array>
#include <limits>

#include "base/check.h"
#include "restore/source_line.h"
#include "simulator/cluster.h"

namespace tidemark::restore {
namespace {

using Field = google::protobuf::FieldDescriptor;

// Raw bytes would seldom name a volume and the epoch, so each byte picks a likely value.
class Choices {
 public:
  explicit Choices(std::span<const std::uint8_t> bytes) : bytes_(bytes) {}

  bool has_more() const { return !bytes_.empty(); }

  std::size_t below(std::size_t count) {
    if (bytes_.empty()) return 0;
    return std::exchange(bytes_, bytes_.subspan(1)).front() % count;
  }

  void fill(google::protobuf::Message& message) {
    for (int index = 0; index < message.GetDescriptor()->field_count(); ++index) {
      const Field* field = message.GetDescriptor()->field(index);
      for (auto left = below(field->is_repeated() ? 3 : 2); left > 0; --left) add(message, field);
    }
  }

  void add(google::protobuf::Message& message, const Field* field) {
    using Access = google::protobuf::Reflection;
    static constexpr std::array kWords{"s1.log", "s1.data", "s0.log", "west-0", "", "../x"};
    static constexpr std::array<std::uint64_t, 6> kNumbers{
        1, 0, 2, 4 * kKiB, kTiB, std::numeric_limits<std::uint64_t>::max()};
    const Access& access = *message.GetReflection();
    const auto put = [&](auto set, auto append, auto value) {
      (access.*(field->is_repeated() ? append : set))(&message, field, value);
    };
    switch (field->cpp_type()) {
      case Field::CPPTYPE_MESSAGE:
        return fill(field->is_repeated() ? *access.AddMessage(&message, field)
                                         : *access.MutableMessage(&message, field));
      case Field::CPPTYPE_STRING:
        return put(&Access::SetString, &Access::AddString, kWords.at(below(kWords.size())));
      case Field::CPPTYPE_UINT64:
        return put(&Access::SetUInt64, &Access::AddUInt64, kNumbers.at(below(kNumbers.size())));
      case Field::CPPTYPE_UINT32:
        return put(&Access::SetUInt32, &Access::AddUInt32, kNumbers.at(below(kNumbers.size())));
      case Field::CPPTYPE_BOOL:
        return put(&Access::SetBool, &Access::AddBool, true);
      case Field::CPPTYPE_ENUM:
        return put(&Access::SetEnumValue, &Access::AddEnumValue, static_cast<int>(below(4)));
      default:
        return;
    }
  }

 private:
  std::span<const std::uint8_t> bytes_;
};

void give_orders(Choices choices) {
  simulator::Cluster cluster(1, simulator::Shape{});
  CHECK(cluster.start({.chain_gap = 50ms, .bulk_bytes_per_second = 0}).has_value());
  if (choices.below(2) == 1) {
    cluster.hosts().wipe("east-1");
    cluster.hosts().start("east-1");
    cluster.world().run_until([] { return false; }, 2s);
  }
  SourceLine line(cluster.console("east").env(), "s1", "east-1");
  const auto* orders = proto::Request::descriptor()->FindOneofByName("order");
  while (choices.has_more()) {
    proto::Request request;
    choices.add(request, orders->field(static_cast<int>(choices.below(orders->field_count()))));
    bool is_answered = false;
    line.ask(request, {}, [&](const Result<proto::Reply>&) { is_answered = true; });
    CHECK(cluster.world().run_until([&] { return is_answered; }, 60s));
  }
}

}  // namespace
}  // namespace tidemark::restore

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  tidemark::restore::give_orders(tidemark::restore::Choices({data, size}));
  return 0;
}
