//! An etcd that lets only root list its members, as 3.5.28 does, made with a proxy.

use http_body_util::{Either, Empty};
use hyper::body::{Bytes, Incoming};
use hyper::service::service_fn;
use hyper::{Request, Response, client, server};
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};

use crate::cluster::Cluster;
use crate::guarded::{shown, write};
use crate::open_plain;

async fn proxy(etcd: &Cluster, member: usize) -> String {
    let endpoint = etcd.url_of(&[member]).replace("etcd://", "");
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((caller, _)) = listener.accept().await {
            tokio::spawn(relay(caller, endpoint.clone()));
        }
    });
    address
}

async fn relay(mut caller: TcpStream, endpoint: String) -> Option<()> {
    let (mut member, mut start) = (TcpStream::connect(endpoint).await.ok()?, [0]);
    caller.peek(&mut start).await.ok()?;
    if start == *b"G" {
        return copy_bidirectional(&mut caller, &mut member).await.ok().map(drop);
    }
    let handshake = client::conn::http2::handshake(TokioExecutor::new(), TokioIo::new(member));
    let (sender, connection) = handshake.await.ok()?;
    let service = service_fn(move |request: Request<Incoming>| {
        let mut sender = sender.clone();
        async move {
            if !request.uri().path().ends_with("MemberList") {
                return Ok::<_, hyper::Error>(
                    sender.send_request(request).await?.map(Either::Left),
                );
            }
            let denied = Response::builder()
                .header("content-type", "application/grpc")
                .header("grpc-status", "7")
                .header("grpc-message", "etcdserver: permission denied");
            Ok(denied.body(Either::Right(Empty::<Bytes>::new())).unwrap())
        }
    });
    let server = server::conn::http2::Builder::new(TokioExecutor::new());
    tokio::select! {
        _ = connection => None,
        _ = server.serve_connection(TokioIo::new(caller), service) => None,
    }
}

#[tokio::test]
async fn an_etcd_that_hides_its_members_is_doubted_only_for_cause() {
    let mut etcd = Cluster::plain();
    let proxies = [proxy(&etcd, 0).await, proxy(&etcd, 1).await, proxy(&etcd, 2).await];
    let store = open_plain(&format!("etcd://{}", proxies.join(",")));
    write(&store, "old").await;
    etcd.etcdctl("snapshot save backup");
    write(&store, "new").await;
    assert_eq!(shown(&store).await, "new");
    let one_of_three = open_plain(&format!("etcd://{}", proxies[0]));
    assert_eq!(shown(&one_of_three).await, "new?");

    etcd.restart_from("backup", &[0, 1, 2]);
    assert_eq!(shown(&store).await, "old?");
}
