#include "cut/protocol.h"

#include <algorithm>

namespace tidemark::cut {
namespace {

bool is_sane_time(std::int64_t time) {
  constexpr std::int64_t kLimit = std::int64_t{1} << 60;
  return -kLimit < time && time < kLimit;
}

bool is_sane_span(std::int64_t span) { return span >= 0 && is_sane_time(span); }

bool is_sane_stride(std::int64_t stride) {
  return stride == 0 || (1ms <= Nanos{stride} && Nanos{stride} <= 1min);
}

bool is_sane_number(std::uint64_t number) { return number < std::uint64_t{1} << 63; }

bool are_sane(const wire::Verdicts& verdicts) {
  return std::ranges::all_of(verdicts.vouched(), is_sane_time) &&
         std::ranges::all_of(verdicts.declined(), is_sane_time) &&
         is_sane_number(verdicts.highest_number());
}

}  // namespace

Nanos draw_up_to(env::Loop& loop, Nanos most) {
  return Nanos{loop.random() % (most + 1ns).count()};
}

std::uint32_t index_in(std::vector<std::string>& names, const std::string& name) {
  const std::uint32_t index = std::ranges::find(names, name) - names.begin();
  if (index == names.size()) names.push_back(name);
  return index;
}

wire::Grid to_wire(const Grid& grid) {
  wire::Grid sent;
  sent.set_from(grid.from.count());
  sent.set_stride(grid.stride.count());
  if (grid.patient) sent.set_patient(grid.patient->count());
  sent.set_check_spread(grid.check_spread.count());
  return sent;
}

Grid from_wire(const wire::Grid& grid) {
  return {Nanos{grid.from()}, Nanos{grid.stride()},
          grid.has_patient() ? std::optional(Nanos{grid.patient()}) : std::nullopt,
          Nanos{grid.check_spread()}};
}

Result<wire::ToLeader> parse_to_leader(const Bytes& bytes) {
  wire::ToLeader message;
  if (!message.ParseFromString(bytes)) return fail("a cut message does not parse");
  if (!are_sane(message.verdicts()) || !are_sane(message.probe().verdicts()) ||
      !is_sane_span(message.probe().bound_width()) || !is_sane_span(message.probe().lateness()) ||
      !is_sane_number(message.claim().highest_number())) {
    return fail("a cut message holds a time or a number out of range");
  }
  return message;
}

Result<wire::ToMember> parse_to_member(const Bytes& bytes) {
  wire::ToMember message;
  if (!message.ParseFromString(bytes)) return fail("a cut message does not parse");
  const auto is_sane = [](const wire::Outcome& outcome) {
    return is_sane_time(outcome.time()) && is_sane_number(outcome.number());
  };
  if (!is_sane_time(message.echo().time()) || !is_sane_time(message.grid().from()) ||
      !is_sane_span(message.echo().turnaround()) || !is_sane_span(message.echo().check_gap()) ||
      !is_sane_span(message.grid().check_spread()) || !is_sane_stride(message.grid().stride()) ||
      !std::ranges::all_of(message.outcomes(), is_sane)) {
    return fail("a cut message holds a time or a number out of range");
  }
  return message;
}

}  // namespace tidemark::cut
