// slow, and the processes that the lab starts for it.
#include "config/quantity.h"
#include "lab/commands.h"
#include "lab/device.h"
#include "lab/sickness.h"

namespace tidemark::lab {
namespace {

struct Request {
  Sickness sickness;
  std::uint16_t queue = 0;
  std::vector<std::string> paths;
};

void add_sickness_options(CLI::App& command, Sickness& sickness) {
  const auto take_disk = [&sickness](const std::string& text) {
    const auto delay = text == "hung" ? kHung : config::parse_duration(text);
    if (!delay) throw CLI::ValidationError("--disk", delay.error().message);
    sickness.disk = *delay;
  };
  command
      .add_option_function<std::string>("--disk", take_disk,
                                        "What each request to the disk takes; needs `up --disks`")
      ->type_name("TIME|hung");
  add_duration_option(command, "--network", sickness.network, "What each packet sent takes more");
  command.add_option("--cpu", sickness.cpu_percent, "The share of the time in which it runs")
      ->type_name("PERCENT")
      ->check(CLI::Range(0.0, 100.0).description(""))
      ->transform([](const std::string& text) { return text.substr(0, text.rfind('%')); });
}

}  // namespace

void add_slow_commands(CLI::App& app) {
  const auto request = std::make_shared<Request>();
  CLI::App* command =
      add_member_command(app, "slow", "Make members sick; with no option, sound again",
                         [request](const Lab& lab, const Members& members) -> Status {
                           for (const Member& member : members) {
                             TRY(set_sickness(lab.layout(), member, request->sickness));
                           }
                           return {};
                         });
  add_sickness_options(*command, request->sickness);

  command = add_command(app, kSlowNetwork, "", [request] {
    return run_slow_network(request->queue, request->sickness.network);
  });
  command->group("")->add_option("queue", request->queue)->required();
  add_sickness_options(*command, request->sickness);

  command = add_command(app, kSlowCpu, "", [request] {
    return run_slow_cpu(request->paths[0], request->sickness.cpu_percent);
  });
  command->group("")->add_option("record", request->paths)->required();
  add_sickness_options(*command, request->sickness);

  command = add_command(app, kDevice, "", [request] {
    return run_device(request->paths[0], request->paths[1], request->paths[2]);
  });
  command->group("")->add_option("paths", request->paths)->expected(3)->required();
}

}  // namespace tidemark::lab
