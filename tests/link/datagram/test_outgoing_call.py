from cellcascade.link.datagram.outgoing_call import OutgoingCall


def test_waiting_for_budget_after_a_loss_does_not_count_toward_the_timeout():
    call = OutgoingCall(1, b"message", max_payload_bytes=1000)
    call.record_send(timeout_s=0.25, now_s=0.0)
    call.requeue_lost_frames(0.25)
    call.record_send(timeout_s=0.5, now_s=30.0)
    assert 30.0 - call.unanswered_since_s == 0.25


def test_losing_one_window_of_frames_backs_off_once():
    call = OutgoingCall(1, bytes(10_000), max_payload_bytes=1000)
    for index in range(4):
        call.encode_next_frame(1000)
        call.record_send(timeout_s=1.0, now_s=index / 8)
    for index in range(4):
        call.requeue_lost_frames(1 + index / 8)
        assert len(call.in_flight) == 3 - index
    assert call.compute_frame_timeout_s(0.125) == 0.25 and not call.is_stalled()
