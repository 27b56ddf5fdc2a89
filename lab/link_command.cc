// link, and the delay line that the lab starts for itself.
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

  command = add_command(app, kDelayLine, "", [request] {
    return run_delay_line(request->namespaces[0], request->namespaces[1], request->shape.passage);
  });
  command->group("")->add_option("namespaces", request->namespaces)->expected(2)->required();
  add_link_options(*command, request->shape);
}

}  // namespace tidemark::lab
