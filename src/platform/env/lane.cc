#include "env/lane.h"

namespace tidemark::env {

Lane::Lane(Loop& loop, std::unique_ptr<Channel> channel, ChannelEvents events)
    : loop_(loop),
      channel_(std::move(channel)),
      carrier_(dynamic_cast<LaneCarrier*>(channel_.get())) {
  auto sort = [this, on_message = std::move(events.on_message)](Message message) mutable {
    if (message.head.starts_with(kFrameMark)) return take_frame(message);
    on_message(std::move(message));
  };
  channel_->set_events({std::move(sort), std::move(events.on_close)});
}

void Lane::open(LaneEvents events) {
  is_open_ = true;
  if (carrier_ != nullptr) return carrier_->open_lane(std::move(events));
  events_ = std::make_shared<LaneEvents>(std::move(events));
}

void Lane::send_frame(ByteView head, ByteView body) {
  if (carrier_ != nullptr) return carrier_->send_frame(head, body);
  channel_->send({Bytes(1, kFrameMark).append(head), Bytes(body)});
}

void Lane::stop_answering() {
  if (carrier_ != nullptr) return carrier_->stop_answering();
  events_.reset();
  answering_.renew();
}

void Lane::take_frame(const Message& message) {
  const std::shared_ptr<LaneEvents> events = events_;
  if (!events) return;
  const ByteView head = ByteView(message.head).substr(1);
  if (!events->respond) return events->on_answer(head);
  const LaneReply reply = events->respond(head, message.body);
  if (!reply.answer.empty()) send_frame(reply.answer, {});
  if (reply.wants_attention) loop_.post(answering_.guard([events] { events->on_attention(); }));
}

}  // namespace tidemark::env
