"""Reads an address as people write it."""

import ipaddress
import socket

import psutil

_FORMS = "Write an IP address, a host or a card, with or without :port, as in eth1 or [::1]:7500"


def socket_address(text: str | int) -> str:
    """Gives `ip:port`. With no port that is 0, and with no host it is every address."""
    host, port = _split(str(text).strip())
    if not (port.isdecimal() and int(port) < 1 << 16):
        raise ValueError(f"{port!r} is not a port. {_FORMS}")
    ip = _ip_of(host or "0.0.0.0")
    return f"[{ip}]:{int(port)}" if ":" in ip else f"{ip}:{int(port)}"


def named_ip(text: str | None) -> str | None:
    """The IP address in that text, unless it leaves that open."""
    ip = text and socket_address(text).rpartition(":")[0].strip("[]")
    return ip if ip and not ipaddress.ip_address(ip).is_unspecified else None


def card_of(ip: str) -> str | None:
    if is_loopback(ip):
        return "lo"
    cards = psutil.net_if_addrs()
    return next((card for card in cards if any(a.address == ip for a in cards[card])), None)


def later_port(address: str | None, count: int) -> str | None:
    """For a process's further rings, since a port that is named is for its first model's."""
    if address is None:
        return None
    host, _, port = socket_address(address).rpartition(":")
    return f"{host}:{int(port) and int(port) + count}"


def _split(text: str) -> tuple[str, str]:
    if text.isdecimal():
        return "", text
    if text.count(":") != 1 and "]:" not in text:
        return text.strip("[]"), "0"
    host, _, port = text.rpartition(":")
    return host.strip("[]*"), port


def _ip_of(host: str) -> str:
    cards = psutil.net_if_addrs()
    if host in cards:
        families = (socket.AF_INET, socket.AF_INET6)
        ips = [ipaddress.ip_address(a.address) for a in cards[host] if a.family in families]
        if usable := [ip for ip in ips if ip.version == 4 or not ip.is_link_local]:
            return str(min(usable, key=lambda ip: ip.version))
        raise ValueError(f"the card {host} has no IP address")
    try:
        return str(socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)[0][4][0])
    except (socket.gaierror, UnicodeError):
        raise ValueError(
            f"{host!r} is no known host, and none of the cards {', '.join(cards)}. {_FORMS}"
        ) from None


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
