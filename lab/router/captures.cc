#include "lab/router/captures.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>

namespace bifrost::lab {
namespace {

void append_packets(const Path& path, std::span<const Packet> packets) {
  if (packets.empty()) return;
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0600));
  const std::string_view bytes = encode_packets(packets);
  if (write(file.get(), bytes.data(), bytes.size()) != std::ssize(bytes)) {
    spdlog::error("{}", make_system_error("append to", path.string()).value().message);
  }
}

bool is_delivered_by(const FlowSpec& flow, Asn asn) {
  return std::ranges::any_of(flow.paths,
                             [&](const PathSpec& path) { return path.hops.back().asn == asn; });
}

}  // namespace

CaptureWriter::CaptureWriter(const Scenario& scenario, const LabPaths& paths, Asn asn)
    : captures_by_flow_(scenario.flows.size()), random_(scenario.seed + asn.value) {
  for (size_t index = 0; index < scenario.traces.size(); ++index) {
    const TraceSpec& trace = scenario.traces[index];
    captures_.push_back({paths.get_trace_capture(index),
                         [&trace](const Packet& packet) { return packet.sent_s >= trace.sent_s; },
                         std::nullopt, static_cast<double>(trace.packet_count)});
    captures_by_flow_[trace.flow_index].push_back(&captures_.back());
  }
  for (size_t index = 0; index < scenario.alerts.size(); ++index) {
    const AlertSpec& alert = scenario.alerts[index];
    if (!alert.samples) continue;
    const auto selects = [&alert](const Packet& packet) {
      return packet.delivered_s >= alert.samples->start_s &&
             packet.delivered_s < alert.samples->stop_s &&
             alert.destination.contains(packet.spec.destination);
    };
    Capture* capture = nullptr;
    for (size_t flow_index = 0; flow_index < scenario.flows.size(); ++flow_index) {
      const FlowSpec& flow = scenario.flows[flow_index];
      if (!flow.destination.overlaps(alert.destination) || !is_delivered_by(flow, asn)) continue;
      if (capture == nullptr) {
        capture = &captures_.emplace_back(
            Capture{paths.get_sample_capture(index), selects, alert.samples->per_s});
      }
      captures_by_flow_[flow_index].push_back(capture);
    }
  }
}

void CaptureWriter::add_packet(const Packet& packet) {
  for (Capture* capture : captures_by_flow_[packet.flow_index]) {
    const bool is_complete = !capture->samples_per_s && capture->remaining_count < 1;
    if (!is_complete && capture->selects(packet)) capture->pending.push_back(packet);
  }
}

void CaptureWriter::flush(double now_s) {
  const double elapsed_s = now_s - sampled_through_s_;
  const bool is_interval_complete = elapsed_s >= kSampleIntervalSeconds;
  if (is_interval_complete) sampled_through_s_ = now_s;
  for (Capture& capture : captures_) {
    if (capture.pending.empty() || (capture.samples_per_s && !is_interval_complete)) continue;
    if (capture.samples_per_s) {
      capture.remaining_count =
          std::min(capture.remaining_count, 1.0) + *capture.samples_per_s * elapsed_s;
    }
    std::vector<Packet> selection;
    std::ranges::sample(capture.pending, std::back_inserter(selection),
                        static_cast<int64_t>(capture.remaining_count), random_);
    append_packets(capture.file, selection);
    capture.remaining_count -= selection.size();
    capture.pending.clear();
  }
}

CaptureReader::CaptureReader(const Path& file)
    : file_(open(file.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600)) {}

void CaptureReader::read_packets(std::vector<Packet>& packets) {
  constexpr off_t kReleaseBytes = 4 << 20;
  const off_t previous_offset = offset_;
  std::array<char, 512 * sizeof(Packet)> buffer;
  while (true) {
    const ssize_t size = pread(file_.get(), buffer.data(), buffer.size(), offset_);
    if (size < static_cast<ssize_t>(sizeof(Packet))) break;
    offset_ += decode_packets({buffer.data(), static_cast<size_t>(size)}, packets);
  }
  if (offset_ / kReleaseBytes != previous_offset / kReleaseBytes) {
    fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, offset_);
  }
}

std::string format_pcap(std::span<const Packet> packets, WallTime start_time) {
  std::string file;
  append_pcap_header(file);
  for (const Packet& packet : packets) {
    append_frame(file, packet.spec, start_time + from_seconds(packet.delivered_s));
  }
  return file;
}

}  // namespace bifrost::lab
