// link, partition, heal, and the delay line that the lab starts for itself.
#include "lab/commands.h"
#include "lab/delay_line.h"
#include "lab/network.h"

namespace tidemark::lab {
namespace {

struct Request {
  const CLI::App* command = nullptr;
  std::string state;
  LinkShape shape;
  std::vector<std::string> namespaces;
  std::vector<std::string> sides;
  bool is_one_way = false;
};

Status change_link(const Lab& lab, const Request& request) {
  auto shape = current_shape(lab.layout());
  TRY(shape);
  bool reshaped = false;
  const auto take = [&](const char* option, auto& value, const auto& wanted) {
    if (request.command->count(option) == 0) return;
    value = wanted;
    reshaped = true;
  };
  take("--rtt", shape->passage.round_trip, request.shape.passage.round_trip);
  take("--jitter", shape->passage.jitter, request.shape.passage.jitter);
  take("--loss", shape->passage.loss_percent, request.shape.passage.loss_percent);
  take("--bandwidth", shape->bytes_per_second, request.shape.bytes_per_second);
  if (!reshaped && request.state.empty()) {
    return fail("give up, down, --rtt, --jitter, --loss or --bandwidth");
  }
  if (reshaped) TRY(reshape_link(lab.layout(), *shape));
  if (request.state.empty()) return {};
  return set_link_cut(lab.layout().slot, request.state == "down");
}

Status part(const Lab& lab, const Request& request, bool parted) {
  const auto ones = lab.select(CLI::detail::split(request.sides.at(0), ','));
  TRY(ones);
  const auto others = lab.select(CLI::detail::split(request.sides.at(1), ','));
  TRY(others);
  TRY(set_parted(lab.layout().slot, *ones, *others, parted));
  return request.is_one_way ? Status() : set_parted(lab.layout().slot, *others, *ones, parted);
}

}  // namespace

void add_link_commands(CLI::App& app) {
  const auto request = std::make_shared<Request>();

  CLI::App* command =
      add_lab_command(app, "link", "Cut, restore or reshape the link; what is not given stays",
                      [request](const Lab& lab) { return change_link(lab, *request); });
  request->command = command;
  command->add_option("state", request->state, "down drops all traffic, silently")
      ->check(CLI::IsMember({"up", "down"}));
  add_link_options(*command, request->shape);

  const char* sides = "Two, such as: east-0,east-1 witness";
  command = add_lab_command(app, "partition", "Silently drop what passes between two sides",
                            [request](const Lab& lab) { return part(lab, *request, true); });
  command->add_option("sides", request->sides, sides)->expected(2)->required();
  command->add_flag("--one-way", request->is_one_way, "Only what the first sends to the second");

  command = add_lab_command(app, "heal", "Undo one partition, or all", [request](const Lab& lab) {
    return request->sides.empty() ? heal_partitions(lab.layout().slot) : part(lab, *request, false);
  });
  command->add_option("sides", request->sides, sides)->expected(2);

  command = add_command(app, kDelayLine, "", [request] {
    return run_delay_line(request->namespaces[0], request->namespaces[1], request->shape.passage);
  });
  command->group("")->add_option("namespaces", request->namespaces)->expected(2)->required();
  add_link_options(*command, request->shape);
}

}  // namespace tidemark::lab
