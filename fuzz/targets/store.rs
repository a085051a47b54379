//! A store's client survives any replies, from etcd or a coordinator, and believes no unsigned
//! value.
#![no_main]

use bytes::Bytes;
use http::{HeaderMap, HeaderValue, Response};
use libfuzzer_sys::fuzz_target;
use ringsum_fuzz::{RUNTIME, SECRET, pour};
use ringsum_secure::Listener;
use ringsum_store::{EtcdAccess, Store};
use tokio::io::{AsyncWriteExt, copy, sink};
use tokio::net::{TcpListener, TcpStream};

/// An empty SETTINGS frame, with which an HTTP/2 server must begin.
const PREFACE: &[u8] = &[0, 0, 0, 4, 0, 0, 0, 0, 0];

fuzz_target!(|input: (u8, bool, &[u8])| {
    let (server, swaps, bytes) = input;
    RUNTIME.block_on(async {
        match server % 4 {
            0 => against_coordinator(swaps, bytes).await,
            1 => against_etcd(swaps, async |socket| speak_bytes(socket, bytes).await).await,
            2 => against_etcd(swaps, async |socket| speak_grpc(socket, bytes).await).await,
            _ => against_metrics(swaps, bytes).await,
        }
    });
});

/// Returns the value, if one was read.
async fn call(store: &Store, swaps: bool) -> Option<Vec<u8>> {
    if swaps {
        _ = store.swap("key", 1, b"value").await;
        return None;
    }
    store.guarded("key").peek().await.ok()?
}

async fn against_coordinator(swaps: bool, bytes: &[u8]) {
    let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), &SECRET).unwrap();
    let store = Store::open(&format!("ringsum://{}", listener.local_address()), &SECRET).unwrap();
    tokio::select! {
        _ = call(&store, swaps) => {}
        () = async { pour(listener.accept().await, bytes).await } => {}
    }
}

async fn against_etcd(swaps: bool, serve: impl AsyncFnOnce(TcpStream) -> Option<()>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("etcd://{}", listener.local_addr().unwrap());
    let access = EtcdAccess { user: Some("user".into()), ..EtcdAccess::default() };
    let store = Store::open_with(&url, &SECRET, &access).unwrap();
    let serve = async {
        let (socket, _) = listener.accept().await.unwrap();
        socket.set_nodelay(true).unwrap();
        socket.set_zero_linger().unwrap();
        serve(socket).await
    };
    tokio::select! {
        value = call(&store, swaps) => assert_eq!(value, None),
        _ = serve => {}
    }
}

/// An etcd of one member that lacks the key, and answers each request for its metrics with `bytes`.
async fn against_metrics(is_zipped: bool, bytes: &[u8]) {
    const MISSING_KEY_THEN_ONE_MEMBER: &[u8] = &[0, 0, 0, 4, 0x12, 2, 8, 1];
    const GZIP_HEADER: &[u8] = &[0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 0];
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("etcd://{}", listener.local_addr().unwrap());
    let store = Store::open_with(&url, &SECRET, &EtcdAccess::default()).unwrap();
    let header = if is_zipped { GZIP_HEADER } else { &[] };
    let encoding = if is_zipped { "Content-Encoding: gzip\r\n" } else { "" };
    let answer = [format!("HTTP/1.0 200 OK\r\n{encoding}\r\n").as_bytes(), header, bytes].concat();
    let serve = async {
        let (grpc, _) = listener.accept().await.unwrap();
        grpc.set_nodelay(true).unwrap();
        grpc.set_zero_linger().unwrap();
        let metrics = async {
            while let Ok((mut socket, _)) = listener.accept().await {
                _ = socket.set_zero_linger();
                _ = socket.write_all(&answer).await;
                _ = socket.shutdown().await;
                _ = copy(&mut socket, &mut sink()).await;
            }
        };
        tokio::join!(speak_grpc(grpc, MISSING_KEY_THEN_ONE_MEMBER), metrics)
    };
    let key = store.guarded("key");
    tokio::select! {
        reading = key.inspect() => assert!(reading.unwrap().may_be_rolled_back),
        _ = serve => {}
    }
}

async fn speak_bytes(mut socket: TcpStream, bytes: &[u8]) -> Option<()> {
    // Until the request has come, the client has no stream for a reply to name.
    socket.write_all(PREFACE).await.ok()?;
    socket.readable().await.ok()?;
    socket.write_all(bytes).await.ok()?;
    socket.shutdown().await.ok()?;
    copy(&mut socket, &mut sink()).await.ok().map(drop)
}

/// Answers each call, a login too, with the next status and body in `script`.
async fn speak_grpc(socket: TcpStream, mut script: &[u8]) -> Option<()> {
    let mut connection = h2::server::handshake(socket).await.ok()?;
    loop {
        let (_request, mut respond) = connection.accept().await?.ok()?;
        let (&[status, len], rest) = script.split_first_chunk()?;
        let (body, rest) = rest.split_at(rest.len().min(len.into()));
        script = rest;

        let mut trailers = HeaderMap::new();
        // Half of all replies claim success, since only then is the body parsed.
        trailers.insert("grpc-status", u16::from(status.saturating_sub(128) % 18).into());
        if let Ok(why) = HeaderValue::from_bytes(body) {
            trailers.insert("grpc-message", why);
        }
        let message = [&[0], &(body.len() as u32).to_be_bytes()[..], body].concat();
        let mut stream = respond.send_response(Response::new(()), false).ok()?;
        stream.send_data(Bytes::from(message), false).ok()?;
        stream.send_trailers(trailers).ok()?;
    }
}
