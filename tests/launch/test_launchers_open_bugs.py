"""What the launcher is known to get wrong."""

from open_bugs import is_open
from staged_fleet import fleet  # noqa: F401
from test_whose_launch import launch


@is_open("a-returning-host-is-refused")
def test_a_host_may_return_after_a_reboot_with_another_date_in_its_command(fleet):
    _, gone = launch(fleet, "ab", "monday", are_own=True, launch="7")
    gone.is_silent = True
    launch(fleet, "b", "tuesday", launch="7")
    assert fleet.training == [*"ab"]
